#include "model/guarded.hpp"

#include <fmt/format.h>

#include <bit>

#include "base/planted.hpp"
#include "halo/unsound.hpp"

namespace adhex::model {

// Many small arrays that follow each other become one part, which has the same parity.
void Guarded::add_bytes(std::span<const std::byte> bytes) {
  const bool follows = !parts.empty() && parts.back().size() % sizeof(Parity) == 0 &&
                       std::to_address(parts.back().end()) == bytes.data();
  if (follows) {
    parts.back() = {parts.back().data(), parts.back().size() + bytes.size()};
  } else if (!bytes.empty()) {
    parts.push_back(bytes);
  }
}

Parity Guarded::actual_parity() const {
  Parity actual = 0;
  for (const auto& part : parts) actual ^= parity_of(part);
  return actual;
}

void check_parity(std::string_view name, Parity difference) {
  if (difference != 0) throw_corrupted(name, std::has_single_bit(difference));
}

void throw_corrupted(std::string_view name, bool spares_saves) {
  if (planted("flips-go-unnoticed")) return;
  throw halo::Corrupted(fmt::format("the memory of its {} has changed by itself", name),
                        spares_saves);
}

}  // namespace adhex::model
