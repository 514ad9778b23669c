// Finds a node that greets, so that no silent node and no slow lookup holds a call up. The first
// address has a head start. Then ever more are tried at once, and one more for each that fails.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "os/connection.hpp"

namespace adhex::os {

/// A node that was passed over.
struct Miss {
  enum class Kind : std::uint8_t {
    silent,
    absent,  ///< Nothing listens at its address.
    full,
    unwilling,  ///< It has another version, or does not accept the credentials.
  };
  std::string address;
  Kind kind = Kind::silent;
  std::string why;

  std::string text() const { return fmt::format("cannot reach {}: {}", address, why); }
};

struct Race {
  Duration head_start{};
  Duration silence{};  ///< After which a node is given up.
  std::function<std::unique_ptr<Connection>(const std::string& address)> dial;
  std::function<bool()> interrupted;

  /// Null if all are missed. Throws Interrupted.
  std::unique_ptr<Connection> run(std::span<const std::string> addresses,
                                  std::vector<Miss>& missed) const;
};

}  // namespace adhex::os
