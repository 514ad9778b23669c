#include "formats/result_folder.hpp"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "formats/blame.hpp"
#include "formats/job/record.hpp"
#include "formats/mapping.hpp"
#include "formats/report/report.hpp"
#include "formats/result/assemble.hpp"
#include "formats/result/residuals.hpp"

namespace adhex::formats {
namespace {

namespace fs = std::filesystem;

/// Absolute, with links followed and no trailing slash, so that it has a parent and a name.
fs::path resolved(const fs::path& folder) {
  const fs::path path = fs::weakly_canonical(fs::absolute(folder));
  return path.has_filename() ? path : path.parent_path();
}

/// A folder beside the result's place, on the same file system. It goes unless it is published.
class Draft {
 public:
  explicit Draft(fs::path target) : target_(std::move(target)) {
    fs::create_directories(target_.parent_path());
    std::string name = target_.parent_path() / ".adhex-partial-XXXXXX";
    if (::mkdtemp(name.data()) == nullptr) {
      throw fs::filesystem_error("", std::error_code(errno, std::generic_category()));
    }
    holder_ = name;
    // mkdtemp's folder is private. This one gets the permissions that the user's umask gives.
    fs::create_directory(path());
  }
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() {
    std::error_code ignored;
    fs::remove_all(holder_, ignored);
  }

  fs::path path() const { return holder_ / "result"; }

  void write(const std::string& name, std::string_view text) const {
    std::ranges::copy(text, map_for_writing(path() / name, text.size()).data.get());
  }

  /// rename() replaces an empty folder, and nothing else.
  void publish() const {
    for (const fs::directory_entry& file : fs::directory_iterator(path())) sync_to_disk(file);
    sync_to_disk(path());
    fs::rename(path(), target_);
    sync_to_disk(target_.parent_path());
  }

 private:
  fs::path target_;
  fs::path holder_;
};

/// An output's name comes from the cluster, and becomes a file's.
const std::string& checked_name(const ResultArray& array) {
  const auto plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '_' || c == '-'; };
  if (array.name.empty() || !std::ranges::all_of(array.name, plain)) {
    refuse("the result has an output whose name cannot be a file's");
  }
  return array.name;
}

/// A fit's residuals, and what it held out.
void write_points(const Draft& draft, const Result& result, const Canvases& canvases,
                  ArrayFormat format, int threads) {
  for (int beat = 0; beat < std::ssize(result.outcome.beats); ++beat) {
    if (const auto text = residuals_csv(result, beat, canvases, threads)) {
      draft.write(fmt::format("residuals_{}.csv", beat), *text);
    }
    if (!holds_out_of_map(result, beat)) continue;
    const Canvas canvas = create_array_file(draft.path(), fmt::format("held_out_{}", beat),
                                            {result.job.problem.grid}, format);
    paint_held_out(result, beat, canvases, canvas, threads);
  }
}

}  // namespace

void check_result_folder(const fs::path& folder) {
  blaming(fmt::format("the result's folder {}", folder.string()), [&] {
    const fs::path target = resolved(folder);
    if (fs::exists(target) && !(fs::is_directory(target) && fs::is_empty(target))) {
      bad_input("it already exists, and is never overwritten; remove it or choose another");
    }
    fs::path parent = target.parent_path();
    while (!fs::exists(parent)) parent = parent.parent_path();
    if (!fs::is_directory(parent) || ::access(parent.c_str(), W_OK | X_OK) != 0) {
      bad_input("{} is not a folder that you can write to", parent.string());
    }
  });
}

void write_result_folder(const fs::path& folder, const Result& result, ArrayFormat format,
                         int threads) {
  check_result_folder(folder);
  try {
    const Draft draft(resolved(folder));
    Canvases canvases;
    for (const ResultArray& array : arrays_of(result)) {
      const Frame frame = frame_of(result.job.problem, array);
      add_canvases(array, create_array_file(draft.path(), checked_name(array), frame, format),
                   canvases);
    }
    assemble(result, canvases, threads);
    if (format == ArrayFormat::nifti) write_value_masks(draft.path(), result, canvases);
    draft.write("result.json", result_json(result));
    if (const nlohmann::json keys = recorded_keys(result.job); !keys.is_null()) {
      draft.write("job.json", keys.dump(2) + '\n');
    }
    write_points(draft, result, canvases, format, threads);
    draft.write("report.html", report_html(result, canvases, threads));
    canvases.clear();
    draft.publish();
  } catch (const fs::filesystem_error& error) {
    fail("cannot write the result to {}: {}", folder.string(), error.code().message());
  }
}

}  // namespace adhex::formats
