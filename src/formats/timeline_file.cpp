#include "formats/timeline_file.hpp"

#include "formats/blame.hpp"
#include "formats/result/draft.hpp"
#include "formats/result/trace.hpp"
#include "timeline/packing.hpp"

namespace adhex::formats {

void check_timeline_file(const std::filesystem::path& file) {
  blaming(fmt::format("the timeline's file {}", file.string()), [&] { check_new_file(file); });
}

void write_timeline_file(const std::filesystem::path& file, const Bytes& packed) {
  if (packed.empty()) {
    bad_input(
        "this result has no timeline: adhex records one since 0.4.0, and a preview has none. Run "
        "the job again to get one");
  }
  const std::string text = trace_text(timeline::unpack(packed));
  blaming(fmt::format("the timeline's file {}", file.string()),
          [&] { write_new_file(file, text); });
}

}  // namespace adhex::formats
