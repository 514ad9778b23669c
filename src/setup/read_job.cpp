#include "setup/read_job.hpp"

#include "formats/blame.hpp"
#include "formats/mapping.hpp"
#include "setup/continuing/continue_from.hpp"

namespace adhex::setup {

JobFile parse_job(std::string_view text, Syntax syntax, Arrays arrays, Purpose purpose) {
  return read_job_keys(text, syntax, std::move(arrays), purpose, continue_from);
}

JobFile read_job_file(const std::filesystem::path& path, Purpose purpose) {
  return blaming(path, [&] {
    return parse_job(map_file(path).view(), syntax_of(path), {.folder = path.parent_path()},
                     purpose);
  });
}

}  // namespace adhex::setup
