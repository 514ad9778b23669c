#include "app/delivery.hpp"

#include <fstream>

#include "app/terminal.hpp"
#include "app/waiting.hpp"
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

fs::path place_beside(const fs::path& folder, const std::string& suffix) {
  std::error_code unknown;
  fs::path whole = fs::absolute(folder, unknown).lexically_normal();
  if (!whole.has_filename()) whole = whole.parent_path();
  const std::string name = whole.string() + suffix;
  return fs::exists(name, unknown) ? name + "-" + client::random_key().substr(0, 8) : name;
}

std::optional<std::string> digest_in(const fs::path& folder) {
  std::ifstream file(folder / "result.json");
  const Json found = Json::parse(file, nullptr, false);
  if (!found.is_object() || !found.value("digest", Json()).is_string()) return std::nullopt;
  return found["digest"].get<std::string>();
}

void deliver(const fs::path& folder, const std::function<void(const fs::path&)>& write) {
  const client::Patience patience = terminal_patience();
  while (const auto trouble = try_place(folder, write)) {
    for (const fs::path& spare : spare_places()) {
      if (!try_place(spare, write))
        fail("{}. The result is in {} instead", *trouble, spare.string());
    }
    print_note(fmt::format(
        "waiting: {}. Make room there or in TMPDIR; Ctrl-C twice gives the result up", *trouble));
    if (os::wait_until(patience.interrupted, std::chrono::seconds(10))) throw os::Interrupted();
  }
}

void deliver_examined(const fs::path& folder,
                      const std::function<void(const fs::path&, bool)>& write) {
  try {
    deliver(folder, [&](const fs::path& place) { write(place, false); });
  } catch (const setup::Doubted& doubt) {
    const fs::path aside = place_beside(folder, "-doubted");
    try {
      deliver(aside, [&](const fs::path& place) { write(place, true); });
    } catch (const os::Interrupted&) {
      throw;
    } catch (const Failure& trouble) {
      bad_input("{}. As for the doubted result: {}", doubt.what(), trouble.what());
    }
    bad_input("{}. The doubted result is kept in {}", doubt.what(), aside.string());
  }
}

}  // namespace adhex::app
