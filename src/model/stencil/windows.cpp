#include "model/stencil/windows.hpp"

namespace adhex::model::stencil {

Windows::Windows(const Layout& layout, const Wavefront& wavefront, std::span<const Tap> taps,
                 double* seams, bool wide)
    : wavefront_(wavefront),
      seams_(seams),
      parts_(wide ? 2 : 1),
      ring_(2 * layout.plane_reach() + 1),
      seam_(2 * layout.reach()),
      pitch_(round_up(seam_ + wavefront.tile_length(), page) + stagger),
      distances_(ring_) {
  for (std::ptrdiff_t place = 0; place < ring_; ++place) {
    for (const Tap& tap : taps) {
      const std::ptrdiff_t back = layout.plane_reach() + layout.planes_apart(tap.offset);
      const std::ptrdiff_t other = (place + ring_ - back) % ring_;
      distances_[place].push_back((other - place) * pitch_ - layout.reach() -
                                  layout.places_apart(tap.offset));
    }
  }
}

std::size_t Windows::seams(const Layout& layout, int stages) {
  return layout.planes() * stages * 2 * (2 * layout.reach());
}

std::uint64_t Windows::bytes(const Layout& layout, int stages) {
  const std::ptrdiff_t pitch =
      2 * layout.reach() + Wavefront::longest_tile(layout, stages) + 2 * page;
  return (seams(layout, stages) + 2 * stages * (2 * layout.plane_reach() + 1) * pitch) *
         sizeof(double);
}

double* Windows::at(const Visit& visit) const {
  return visit.room + (visit.stage * ring_ + visit.plane % ring_) * pitch_ + seam_;
}

double* Windows::seam(const Visit& visit) const {
  return seams_ + (visit.plane * wavefront_.stages() + visit.stage) * parts_ * seam_;
}

void Windows::take_seam(const Visit& visit) const {
  for (int part = 0; part < parts_; ++part) {
    double* before = at(visit) + part * to_errors() - seam_;
    visit.tile == 0 ? std::fill_n(before, seam_, 0)
                    : std::copy_n(seam(visit) + part * seam_, seam_, before);
  }
}

void Windows::leave_seam(const Visit& visit) const {
  if (visit.tile + 1 == wavefront_.tiles()) return;
  for (int part = 0; part < parts_; ++part) {
    const double* end = at(visit) + part * to_errors() + wavefront_.tile_length();
    std::copy_n(end - seam_, seam_, seam(visit) + part * seam_);
  }
}

}  // namespace adhex::model::stencil
