// The stiffness matrix K of trilinear elements, applied without being stored.
//
// Sums and differences along x, y and z turn an element's eight corners into seven modes, on which
// its matrix is nearly diagonal. The same butterflies, transposed, take the fluxes back along z, y
// and x, and each adds what the element, row or plane before it left. For the cell at (x, y, z):
//
//   f(x, y, z) = fluxes(coefficients, modes(face(x, y, z), face(x, y, z + 1)))
//   a(x, y, z) = lower_face(upper_face(f(x, y, z - 1)), f(x, y, z))
//   b(x, y, z) = lower_edge(upper_edge(a(x, y - 1, z)), a(x, y, z))
//   K v        = lower_cell(upper_cell(b(x - 1, y, z)), b(x, y, z))
//   v[n + 1]   = diffuse(cell model's v[n + 1], dt * J, rate, K v)
//
// That order defines a cell's bits. An inactive element has zero coefficients and may read any
// finite values, or be left out: diffuse() removes the only trace of it, the sign of a zero.
// x, y and z are the kernel's axes: see tissue.hpp, which also makes the coefficients and the rate.
#pragma once

#include "model/numbers/dual.hpp"

namespace adhex::model {

/// A symmetric tensor.
template <class N>
struct Tensor {
  N xx, yy, zz, xy, xz, yz;
};

/// Two cells that follow each other along x: their sum and their difference.
template <class N>
struct Edge {
  N sum, x;
};

/// Four cells at one z. Each member is a difference along the axes it names, and a sum along
/// others.
template <class N>
struct Face {
  N sum, x, y, xy;
};

/// Likewise for an element's eight corners. Their sum carries no flux.
template <class N>
struct Modes {
  N x, y, z, xy, xz, yz, xyz;
};

/// The mean square of a coordinate that runs from -1 to 1.
inline constexpr double third = 1.0 / 3;

template <class N>
ADHEX_INLINE Edge<N> edge(const N& cell, const N& next_x) {
  return {cell + next_x, next_x - cell};
}

template <class N>
ADHEX_INLINE Face<N> face(const Edge<N>& a, const Edge<N>& next_y) {
  return {a.sum + next_y.sum, a.x + next_y.x, next_y.sum - a.sum, next_y.x - a.x};
}

template <class N>
ADHEX_INLINE Modes<N> modes(const Face<N>& a, const Face<N>& next_z) {
  return {.x = next_z.x + a.x,
          .y = next_z.y + a.y,
          .z = next_z.sum - a.sum,
          .xy = next_z.xy + a.xy,
          .xz = next_z.x - a.x,
          .yz = next_z.y - a.y,
          .xyz = next_z.xy - a.xy};
}

/// A mode of two axes still lacks a factor 1/3, and xyz lacks 1/9. The way back supplies them.
template <class N>
ADHEX_INLINE Modes<N> fluxes(const Tensor<N>& c, const Modes<N>& g) {
  const N xx_yy = c.xx + c.yy;
  return {.x = fma(c.xx, g.x, fma(c.xy, g.y, c.xz * g.z)),
          .y = fma(c.xy, g.x, fma(c.yy, g.y, c.yz * g.z)),
          .z = fma(c.xz, g.x, fma(c.yz, g.y, c.zz * g.z)),
          .xy = fma(xx_yy, g.xy, fma(c.xz, g.yz, c.yz * g.xz)),
          .xz = fma(c.xx + c.zz, g.xz, fma(c.xy, g.yz, c.yz * g.xy)),
          .yz = fma(c.yy + c.zz, g.yz, fma(c.xy, g.xz, c.xz * g.xy)),
          .xyz = (xx_yy + c.zz) * g.xyz};
}

template <class N>
ADHEX_INLINE Face<N> upper_face(const Modes<N>& f) {
  return {f.z, fma(third, f.xz, f.x), fma(third, f.yz, f.y), fma(third, f.xyz, f.xy)};
}

template <class N>
ADHEX_INLINE Face<N> lower_face(const Face<N>& carry, const Modes<N>& f) {
  return {carry.sum - f.z, carry.x + fma(-third, f.xz, f.x), carry.y + fma(-third, f.yz, f.y),
          carry.xy + fma(-third, f.xyz, f.xy)};
}

template <class N>
ADHEX_INLINE Edge<N> upper_edge(const Face<N>& a) {
  return {a.sum + a.y, fma(third, a.xy, a.x)};
}

template <class N>
ADHEX_INLINE Edge<N> lower_edge(const Edge<N>& carry, const Face<N>& a) {
  return {carry.sum + (a.sum - a.y), carry.x + fma(-third, a.xy, a.x)};
}

template <class N>
ADHEX_INLINE N upper_cell(const Edge<N>& b) {
  return b.sum + b.x;
}

template <class N>
ADHEX_INLINE N lower_cell(const N& carry, const Edge<N>& b) {
  return carry + (b.sum - b.x);
}

/// `forcing` is +0 where no stimulus is on. Adding it turns a -0 into +0.
template <class N>
ADHEX_INLINE N diffuse(const N& reacted, const N& forcing, const auto& rate, const N& kv) {
  return fma(-rate, kv, reacted + forcing);
}

/// Subtracts from `sum` the derivative of p . K v by one element's coefficients.
template <class N>
ADHEX_INLINE Tensor<N> subtract_sensitivity(const Tensor<N>& sum, const Modes<N>& p,
                                            const Modes<N>& v) {
  const N xy = third * p.xy;
  const N xz = third * p.xz;
  const N yz = third * p.yz;
  const N all = (third * third) * p.xyz * v.xyz;
  const N with_xy = fma(xy, v.xy, all);
  const N with_xz = fma(xz, v.xz, all);
  return {.xx = fnma(p.x, v.x, fnma(xz, v.xz, sum.xx - with_xy)),
          .yy = fnma(p.y, v.y, fnma(yz, v.yz, sum.yy - with_xy)),
          .zz = fnma(p.z, v.z, fnma(yz, v.yz, sum.zz - with_xz)),
          .xy = fnma(p.x, v.y, fnma(p.y, v.x, fnma(xz, v.yz, fnma(yz, v.xz, sum.xy)))),
          .xz = fnma(p.x, v.z, fnma(p.z, v.x, fnma(xy, v.yz, fnma(yz, v.xy, sum.xz)))),
          .yz = fnma(p.y, v.z, fnma(p.z, v.y, fnma(xy, v.xz, fnma(xz, v.xy, sum.yz))))};
}

}  // namespace adhex::model
