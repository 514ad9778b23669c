// A benchmark's figures: its rate, whether its fronts were alive, and where its time went.
#pragma once

#include <optional>

#include "formats/result_folder.hpp"

namespace adhex::app {

struct BenchReport {
  formats::Result result;
  std::optional<double> download_seconds;

  void print(bool json) const;
};

}  // namespace adhex::app
