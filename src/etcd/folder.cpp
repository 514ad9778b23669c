#include "etcd/folder.hpp"

#include <spdlog/spdlog.h>

#include <charconv>
#include <random>

#include "base/codec.hpp"
#include "base/hash.hpp"
#include "control/stored.hpp"
#include "etcd/lines.hpp"
#include "os/files.hpp"
#include "os/own_folder.hpp"

namespace adhex::etcd {
namespace {

namespace fs = std::filesystem;

constexpr int records_format = 1;
constexpr int most_trash_folders = 100;
constexpr std::string_view member_prefix = "member-";
constexpr const char* first_start = "first-start";
constexpr const char* guessed_name = "name-guessed";

struct Envelope {
  int format = records_format;
  Hash sum;
  Bytes body;
  ADHEX_FIELDS(format, sum, body)
};

/// All that a later format is sure to share with this one.
struct Format {
  int format = 0;
  ADHEX_FIELDS(format)
};

int format_of(const fs::path& file) {
  if (!fs::exists(file)) return 0;
  try {
    return decode<Format>(os::read_file(file)).format;
  } catch (const Failure&) {
    return 0;
  }
}

/// Also if that can't be told, as with a damaged inode.
bool may_exist(const fs::path& file) {
  std::error_code error;
  return fs::exists(file, error) || error;
}

/// 0 if it can't be read.
std::uint64_t identity(const fs::path& file) {
  if (!may_exist(file)) {
    std::random_device random;
    os::write_file(file, fmt::format("{:08x}{:08x}", random(), random()));
  }
  try {
    return checksum(os::read_file(file).view()).low;
  } catch (const std::exception& error) {
    spdlog::error("records: {}", error.what());
    return 0;
  }
}

void describe(const Copy& copy, Holding& holding) {
  holding.copy = copy.roster;
  holding.has_records = !copy.records.empty();
  holding.content = 0;
  for (const auto& [key, value] : copy.records) {
    if (key == control::keys::leader) continue;
    holding.content += mix(checksum(key).low ^ mix(checksum(value.view()).low));
  }
}

}  // namespace

void write_copy(const fs::path& file, const Copy& copy) {
  const Bytes body = encode(copy);
  os::write_file(file, encode(Envelope{.sum = checksum(body.view()), .body = body}).view());
}

std::optional<Copy> read_copy(const fs::path& file) {
  if (!fs::exists(file)) return std::nullopt;
  const Bytes bytes = os::read_file(file);
  try {
    const auto envelope = decode<Envelope>(bytes);
    if (envelope.format > records_format) bad_input("its format is {}", envelope.format);
    if (checksum(envelope.body.view()) != envelope.sum) bad_input("its checksum is wrong");
    return decode<Copy>(envelope.body);
  } catch (const Failure& failure) {
    bad_input("{} is not a copy of the records in format {}: {}", file.native(), records_format,
              failure.what());
  }
}

fs::path Folder::member(std::int64_t generation, Life life) const {
  return file(fmt::format("{}{}-{:016x}", member_prefix, generation, life));
}

std::vector<Folder::Leftover> Folder::members() const {
  std::vector<Leftover> found;
  std::error_code error;  // read() reports it as damage.
  for (const auto& entry : fs::directory_iterator(path_, error)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(member_prefix)) continue;
    Leftover leftover{entry.path(), 0, may_exist(keeping_note(entry.path()))};
    const std::string_view rest = std::string_view(name).substr(member_prefix.size());
    if (std::from_chars(rest.begin(), rest.end(), leftover.generation).ec == std::errc{}) {
      found.push_back(std::move(leftover));
    }
  }
  return found;
}

fs::path Folder::keeping_note(const fs::path& member) const {
  return file("kept-" + member.filename().native());
}

void Folder::keep(const Leftover& leftover) const {
  os::write_file(keeping_note(leftover.path), "");
}

fs::path Folder::own_file(const std::string& name) const {
  const bool is_newer = format_of(file(name)) > records_format;
  return file(is_newer ? fmt::format("{}-{}", name, records_format) : name);
}

/// A newer file counts as damage until this release has written its own.
std::optional<Copy> Folder::read_own(const std::string& name, Holding& holding) const {
  try {
    const fs::path own = own_file(name);
    return read_copy(fs::exists(own) ? own : file(name));
  } catch (const std::exception& error) {
    spdlog::error("records: {}", error.what());
    holding.damaged = true;
    return std::nullopt;
  }
}

Holding Folder::read_line() const {
  Holding holding;
  holding.disk = identity(file("identity"));
  holding.damaged = holding.disk == 0;
  holding.known = read_own("known", holding).value_or(Copy{}).roster;
  holding.came_after(last_generation());
  return holding;
}

/// Without it, a return to an older release can only show as a fork.
Past Folder::last_generation() const {
  Holding damage;
  return read_own("generation", damage).value_or(Copy{}).roster.past;
}

Holding Folder::read() const {
  Holding holding = read_line();
  std::error_code error;
  const fs::directory_iterator listing(path_, error);
  holding.damaged |= static_cast<bool>(error);
  if (const auto copy = read_own("copy", holding)) describe(*copy, holding);
  holding.entered = read_own("entered", holding).value_or(Copy{}).roster;
  return holding;
}

void Folder::keep_if_better(const Copy& copy, Holding& holding) const {
  if (holding.copy && !is_better_copy(copy.roster, *holding.copy, holding.known)) {
    if (is_set_back(*holding.copy, copy.roster) || are_rivals(copy.roster, holding.known))
      set_aside(copy);
    return;
  }
  // The marks that a generation has gained since it was entered have cost it nothing.
  const bool was_entered = copy.roster.position.generation == holding.entered.position.generation;
  if (holding.copy && is_set_back(was_entered ? holding.entered : copy.roster, *holding.copy)) {
    set_own_copy_aside(*holding.copy);
  }
  write_copy(own_file("copy"), copy);
  describe(copy, holding);
}

/// Two lines may pass the same position.
fs::path Folder::aside(const Roster& roster) const {
  const auto [generation, revision] = roster.position;
  const std::string line = roster.marks.empty() ? "" : fmt::format("-{:016x}", roster.marks.back());
  return file(fmt::format("set-aside/{:016x}-{}-{}{}.bak", roster.cluster_life.id, generation,
                          revision, line));
}

bool Folder::has_set_aside(const ClusterLife& life) const {
  const std::string prefix = life.id == 0 ? "" : fmt::format("{:016x}-", life.id);
  std::error_code none_there;
  return std::any_of(fs::directory_iterator(file("set-aside"), none_there), {},
                     [&](const fs::directory_entry& entry) {
                       return entry.path().filename().native().starts_with(prefix);
                     });
}

void Folder::set_own_copy_aside(const Roster& roster) const {
  if (fs::exists(aside(roster))) return;
  if (const auto copy = read_copy(own_file("copy"))) set_aside(*copy);
}

void Folder::set_aside(const Copy& copy) const {
  const fs::path name = aside(copy.roster);
  if (fs::exists(name)) return;
  write_copy(name, copy);
  spdlog::warn("records: what this node had is kept as {}", name.native());
}

void Folder::note_first_start() const { os::write_file(file(first_start), ""); }

bool Folder::is_first_start() const {
  std::error_code unknown;
  return fs::exists(file(first_start), unknown);
}

void Folder::end_first_start() const {
  std::error_code stays;  // Beside records that are not the first generation's, it says nothing.
  fs::remove(file(first_start), stays);
}

void Folder::note_guessed_name() const { os::write_file(path_.parent_path() / guessed_name, ""); }

bool Folder::has_guessed_name() const { return may_exist(path_.parent_path() / guessed_name); }

void Folder::confirm_name() const {
  std::error_code stays;  // The seat's disk and machine still speak for the node.
  fs::remove(path_.parent_path() / guessed_name, stays);
}

void Folder::write_roster(const std::string& name, const Roster& roster) const {
  write_copy(own_file(name), {roster});
}

void Folder::remove(const fs::path& member) const {
  os::exit_if_folder_is_lost();
  // A damaged inode can't be deleted, so its folder stays, and another name is taken.
  std::error_code error;
  fs::path trash = file("trash");
  for (int number = 1; number < most_trash_folders; ++number) {
    fs::remove_all(trash, error);
    if (!error) break;
    trash = file(fmt::format("trash-{}", number));
  }
  fs::rename(member, trash);
  fs::remove(keeping_note(member), error);
  fs::remove_all(trash, error);
}

}  // namespace adhex::etcd
