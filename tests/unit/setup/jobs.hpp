// A small job that each test changes in one place, with its arrays in memory.
#pragma once

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <mutex>

#include "grid/cells.hpp"
#include "setup/prepare.hpp"

namespace adhex::setup::testing {

using ::testing::AllOf;
using ::testing::HasSubstr;

inline constexpr Index small_shape{12, 10, 6};

/// `changes` is a JSON merge patch; `beat` is one for the only beat.
inline std::string job_text(const std::string& changes = "{}", const std::string& beat = "{}") {
  auto job = nlohmann::json::parse(R"({
    "kind": "gradient", "grid": {"shape": [12, 10, 6], "spacing": 0.25, "blocks": [3, 2, 1]},
    "time": {"dt": 0.025, "steps": 100}, "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
    "beat": [{"observed": 1.5, "stimulus": [
      {"center": [1, 1, 1], "radius": 1, "start": 0.5, "duration": 1, "amplitude": 0.5}]}]})");
  job["beat"][0].merge_patch(nlohmann::json::parse(beat));
  job.merge_patch(nlohmann::json::parse(changes));
  return job.dump();
}

inline ArrayPtr array_from(Values values, Shape shape) {
  const auto owner = std::make_shared<Values>(std::move(values));
  return make_array({.owner = owner, .data = owner->data(), .shape = std::move(shape)});
}

template <class Value>
ArrayPtr array_of(const Index& shape, Value value) {
  Values values;
  Box{{}, shape}.for_each([&](Index cell) { values.push_back(value(cell)); });
  return array_from(values, {shape.begin(), shape.end()});
}

inline ArrayPtr with_affine(const ArrayPtr& array, const Affine& affine) {
  auto image = std::make_shared<Array>(*array);
  image->affine = affine;
  return image;
}

using Memory = std::map<std::string, ArrayPtr>;

struct Cut : Prepared {
  std::map<std::string, std::map<std::uint32_t, Bytes>> pieces;
};

inline Cut cut(const std::string& text, const Memory& arrays = {}, int threads = 2) {
  Cut found;
  std::mutex mutex;
  static_cast<Prepared&>(found) = prepare(
      parse_job(text, Syntax::json, {.memory = arrays}),
      [&](const InputPiece& piece) {
        const std::lock_guard lock(mutex);
        found.pieces[piece.name][piece.block] = piece.bytes;
      },
      threads);
  return found;
}

/// The message of the failure of this kind that `work` throws.
template <class Work>
std::string failure_of(Work work, FailureKind kind = FailureKind::bad_input) {
  try {
    work();
  } catch (const Failure& failure) {
    EXPECT_EQ(failure.kind(), kind) << failure.what();
    return failure.what();
  }
  return "nothing failed";
}

inline std::string refusal(const std::string& text, const Memory& arrays = {}) {
  return failure_of([&] { cut(text, arrays); });
}

class ScratchFolder {
 public:
  ScratchFolder() {
    std::string name = std::filesystem::temp_directory_path() / "adhex-formats-XXXXXX";
    ADHEX_CHECK(mkdtemp(name.data()) != nullptr);
    path_ = name;
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder() { remove_all(path_); }
  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace adhex::setup::testing
