#include "app/delivery.hpp"

#include <fstream>

#include "app/terminal.hpp"
#include "app/waiting.hpp"
#include "archive/entry.hpp"
#include "client/slurm.hpp"
#include "os/caller.hpp"
#include "os/process.hpp"
#include "setup/doubts/outcome.hpp"

namespace adhex::app {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> spare_places() {
  const std::string name = "adhex-result-" + client::random_key().substr(0, 8);
  std::vector<fs::path> places;
  std::error_code absent;
  for (const fs::path& parent : {fs::current_path(absent), fs::temp_directory_path(absent)}) {
    if (!parent.empty()) places.push_back(parent / name);
  }
  return places;
}

bool goes_with_allocation(const fs::path& place) {
  std::error_code absent;
  const fs::path scratch = fs::weakly_canonical(fs::temp_directory_path(absent), absent) / "";
  return client::slurm::is_in_allocation() && !scratch.empty() &&
         fs::weakly_canonical(place, absent).native().starts_with(scratch.native());
}

/// The folder's result.json, or else an empty object.
Json description_in(const fs::path& folder) {
  std::ifstream file(folder / "result.json");
  const Json found = Json::parse(file, nullptr, false);
  return found.is_object() ? found : Json::object();
}

/// Why `place` did not take the result, if it did not.
std::optional<std::string> try_place(const fs::path& place,
                                     const std::function<void(const fs::path&)>& write) {
  try {
    write(place);
    return std::nullopt;
  } catch (const formats::Unwritable& failure) {
    return failure.what();
  }
}

}  // namespace

std::string name_beside(const fs::path& folder, const std::string& suffix) {
  std::error_code unknown;
  fs::path whole = fs::absolute(folder, unknown).lexically_normal();
  if (!whole.has_filename()) whole = whole.parent_path();
  return whole.string() + suffix;
}

fs::path place_beside(const fs::path& folder, const std::string& suffix) {
  std::error_code unknown;
  const std::string name = name_beside(folder, suffix);
  return fs::exists(name, unknown) ? name + "-" + client::random_key().substr(0, 8) : name;
}

fs::path take_place(const fs::path& later, const fs::path& earlier) {
  if (later == earlier) return later;  // The user had moved that away.
  const fs::path outdated = place_beside(earlier, "-outdated");
  std::error_code ignored;
  std::error_code failed;
  fs::rename(earlier, outdated, ignored);
  fs::rename(later, earlier, failed);
  fs::remove_all(outdated, ignored);
  return failed ? later : earlier;
}

void replace_result(const fs::path& folder, bool is_unfinished,
                    const std::function<void(const fs::path&)>& write) {
  std::error_code error;
  const fs::path place = fs::canonical(folder, error);
  if (error) return write(folder);  // The user has moved it away.
  const fs::path later = place_beside(place, "-resumed");
  write(later);
  if (is_unfinished &&
      description_in(later)["history"].size() < description_in(place)["history"].size()) {
    fs::remove_all(later, error);
    return print_note(fmt::format("{} has more iterations, and stays as it is", folder.string()));
  }
  const fs::path earlier = place_beside(place, "-interrupted");
  fs::rename(place, earlier, error);
  if (!error) fs::rename(later, place, error);
  if (error) {
    fail("cannot replace {}: {}. The result is in {} instead", folder.string(), error.message(),
         later.string());
  }
  for (const fs::path& file : fs::directory_iterator(place, error))
    fs::remove(earlier / file.filename(), error);
  if (!fs::remove(earlier, error))
    print_note(fmt::format("other files of {} are now in {}", folder.string(), earlier.string()));
}

std::string job_hash_in(const fs::path& folder) {
  const Json hash = description_in(folder)["job_hash"];
  return hash.is_string() ? hash.get<std::string>() : "";
}

bool has_result(const fs::path& folder) { return description_in(folder)["digest"].is_string(); }

bool has_result(const fs::path& folder, const formats::Result& result) {
  Json found = description_in(folder);
  return found["digest"] == result.outcome.digest.sum.hex() &&
         found["job_hash"] == archive::key_of(result.job);
}

void deliver(const fs::path& folder, const std::function<void(const fs::path&)>& write,
             bool is_archived) {
  const client::Patience patience = terminal_patience();
  fs::path stopgap;
  const auto remove_stopgap = [&] {
    std::error_code ignored;
    if (!stopgap.empty()) fs::remove_all(stopgap, ignored);
  };
  while (const auto trouble = try_place(folder, write)) {
    for (const fs::path& spare : spare_places()) {
      if (!is_archived && goes_with_allocation(spare)) {
        if (stopgap.empty() && !try_place(spare, write)) stopgap = spare;
      } else if (!try_place(spare, write)) {
        remove_stopgap();
        fail("{}. The result is in {} instead", *trouble, spare.string());
      }
    }
    const std::string advice =
        stopgap.empty() ? "or in TMPDIR; Ctrl-C twice gives the result up"
                        : fmt::format("before the allocation ends, and with it the copy in {}",
                                      stopgap.string());
    print_note(fmt::format("waiting: {}. Make room there {}", *trouble, advice));
    if (os::wait_until(patience.interrupted, std::chrono::seconds(10))) throw os::Interrupted();
  }
  remove_stopgap();
}

void deliver_examined(const fs::path& folder,
                      const std::function<void(const fs::path&, bool)>& write, bool is_archived) {
  try {
    deliver(
        folder, [&](const fs::path& place) { write(place, false); }, is_archived);
  } catch (const setup::Doubted& doubt) {
    const fs::path aside = place_beside(folder, "-doubted");
    try {
      deliver(
          aside, [&](const fs::path& place) { write(place, true); }, is_archived);
    } catch (const os::Interrupted&) {
      throw;
    } catch (const Failure& trouble) {
      bad_input("{}. As for the doubted result: {}", doubt.what(), trouble.what());
    }
    bad_input("{}. The doubted result is kept in {}", doubt.what(), aside.string());
  }
}

}  // namespace adhex::app
