// The stiffness matrix K of trilinear elements, applied without being stored.
//
// Sums and differences along x, y and z turn an element's eight corners into seven modes, on which
// its matrix is nearly diagonal. The same butterflies, transposed, take the fluxes back along y, z
// and x, and each adds what the row, element or plane before it left. For the cell at (x, y, z):
//
//   f(x, y, z) = fluxes(coefficients, modes(face(x, y, z), face(x, y, z + 1)))
//   a(x, y, z) = lower_side(upper_side(f(x, y - 1, z)), f(x, y, z))
//   b(x, y, z) = lower_edge(upper_edge(a(x, y, z - 1)), a(x, y, z))
//   K v        = lower_cell(upper_cell(b(x - 1, y, z)), b(x, y, z))
//   v[n + 1]   = the cell model's v[n + 1] + inflow(dt * J, rate, K v)
//
// That order defines a cell's bits. An inactive element has zero coefficients and may read any
// finite values, or be left out: inflow() removes the only trace of it, the sign of a zero.
// `q` is the quadrature's mean square of a coordinate that runs from -1 to 1 across an element.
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

/// Likewise for four cells at one y.
template <class N>
struct Side {
  N sum, x, z, xz;
};

/// Likewise for an element's eight corners. Their sum carries no flux.
template <class N>
struct Modes {
  N x, y, z, xy, xz, yz, xyz;
};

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

/// A mode of two axes still lacks a factor q, and xyz lacks q^2. The way back supplies them.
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
ADHEX_INLINE Side<N> upper_side(const Modes<N>& f, double q) {
  return {f.y, fma(q, f.xy, f.x), fma(q, f.yz, f.z), fma(q, f.xyz, f.xz)};
}

template <class N>
ADHEX_INLINE Side<N> lower_side(const Side<N>& carry, const Modes<N>& f, double q) {
  return {carry.sum - f.y, fnma(q, f.xy, carry.x + f.x), fnma(q, f.yz, carry.z + f.z),
          fnma(q, f.xyz, carry.xz + f.xz)};
}

template <class N>
ADHEX_INLINE Edge<N> upper_edge(const Side<N>& a, double q) {
  return {a.sum + a.z, fma(q, a.xz, a.x)};
}

template <class N>
ADHEX_INLINE Edge<N> lower_edge(const Edge<N>& carry, const Side<N>& a, double q) {
  return {carry.sum + (a.sum - a.z), carry.x + fnma(q, a.xz, a.x)};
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
ADHEX_INLINE N inflow(const N& forcing, const auto& rate, const N& kv) {
  return fma(-rate, kv, forcing);
}

/// Subtracts from `sum` the derivative of p . K v by one element's coefficients.
template <class N>
ADHEX_INLINE Tensor<N> subtract_sensitivity(const Tensor<N>& sum, const Modes<N>& p,
                                            const Modes<N>& v, double q) {
  const N xy = q * p.xy;
  const N xz = q * p.xz;
  const N yz = q * p.yz;
  const N all = (q * q) * p.xyz * v.xyz;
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
