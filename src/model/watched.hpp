// Finds a bit that flips in small values while they rest, such as through a pass.
#pragma once

#include <tuple>

#include "base/fingerprint.hpp"
#include "model/guarded.hpp"

namespace adhex::model {

template <class... Parts>
class Watched {
 public:
  /// They must outlive it, and have a fingerprint().
  explicit Watched(std::string_view name, const Parts&... parts) : name_(name), parts_(parts...) {}

  /// Throws halo::Corrupted if one has changed. Call it before they are used again.
  void check() const {
    if (present() != fingerprint_) throw_corrupted(name_);
  }

 private:
  Fingerprint present() const {
    return std::apply([](const auto&... parts) { return fingerprint(parts...); }, parts_);
  }

  std::string_view name_;
  std::tuple<const Parts&...> parts_;
  const Fingerprint fingerprint_ = present();
};

}  // namespace adhex::model
