// Code that finds bad input says what is wrong. The caller that knows the key or file says where.
#pragma once

#include <filesystem>
#include <string>

#include "base/error.hpp"

namespace adhex::formats {

/// Returns work(), and puts "culprit: " before the message of any bad input that it finds.
template <class Work>
auto blaming(const std::string& culprit, Work&& work) {
  try {
    return work();
  } catch (const Failure& failure) {
    if (failure.kind() != FailureKind::bad_input) throw;
    bad_input("{}: {}", culprit, failure.what());
  } catch (const std::filesystem::filesystem_error& error) {
    bad_input("{}: {}", culprit, error.code().message());
  }
}

}  // namespace adhex::formats
