// An expected failure is a Failure with a message for the user. A broken invariant stops the node.
#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <string>
#include <utility>

namespace adhex {

/// Each value is the command's exit code for that kind of failure.
enum class FailureKind { other = 1, bad_input = 2, refused = 3 };

class Failure : public std::runtime_error {
 public:
  Failure(FailureKind kind, const std::string& message)
      : std::runtime_error(message), kind_(kind) {}
  FailureKind kind() const { return kind_; }

 private:
  FailureKind kind_;
};

template <class... Args>
[[noreturn]] void bad_input(fmt::format_string<Args...> format, Args&&... args) {
  throw Failure(FailureKind::bad_input, fmt::format(format, std::forward<Args>(args)...));
}

template <class... Args>
[[noreturn]] void refuse(fmt::format_string<Args...> format, Args&&... args) {
  throw Failure(FailureKind::refused, fmt::format(format, std::forward<Args>(args)...));
}

template <class... Args>
[[noreturn]] void fail(fmt::format_string<Args...> format, Args&&... args) {
  throw Failure(FailureKind::other, fmt::format(format, std::forward<Args>(args)...));
}

[[noreturn]] void broken_invariant(const char* condition, const char* file, int line);

}  // namespace adhex

/// On in every build. Never use it on anything that a user or a damaged file controls.
#define ADHEX_CHECK(condition) \
  ((condition) ? void() : ::adhex::broken_invariant(#condition, __FILE__, __LINE__))
