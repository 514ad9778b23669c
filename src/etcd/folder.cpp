#include "etcd/folder.hpp"

#include <spdlog/spdlog.h>

#include <random>

#include "base/codec.hpp"
#include "base/hash.hpp"
#include "os/files.hpp"
#include "os/own_folder.hpp"

namespace adhex::etcd {
namespace {

namespace fs = std::filesystem;

constexpr int records_format = 1;
constexpr std::string_view member_prefix = "member-";

struct Envelope {
  int format = records_format;
  Hash sum;
  Bytes body;
  ADHEX_FIELDS(format, sum, body)
};

std::uint64_t identity(const fs::path& file) {
  if (!fs::exists(file)) {
    std::random_device random;
    os::write_file(file, fmt::format("{:08x}{:08x}", random(), random()));
  }
  return checksum(os::read_file(file).view()).low;
}

void describe(const Copy& copy, Holding& holding) {
  holding.copy = copy.roster;
  holding.has_records = !copy.records.empty();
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

bool is_set_back(const Roster& newer, const Roster& older) {
  return newer.position.generation - older.position.generation >= setback_leap ||
         !older.belongs_to(newer.cluster_life);
}

fs::path Folder::member(std::int64_t generation, Life life) const {
  return file(fmt::format("{}{}-{:016x}", member_prefix, generation, life));
}

std::vector<Folder::Leftover> Folder::members() const {
  std::vector<Leftover> found;
  if (!fs::exists(path_)) return found;
  for (const auto& entry : fs::directory_iterator(path_)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(member_prefix)) {
      found.push_back({entry.path(), std::stoll(name.substr(member_prefix.size()))});
    }
  }
  return found;
}

Holding Folder::read() const {
  Holding holding;
  const auto read_file = [&](const std::string& name) -> std::optional<Copy> {
    try {
      return read_copy(file(name));
    } catch (const Failure& failure) {
      spdlog::error("records: {}", failure.what());
      holding.damaged = true;
      return std::nullopt;
    }
  };
  holding.disk = identity(file("identity"));
  if (const auto copy = read_file("copy")) describe(*copy, holding);
  holding.entered = read_file("entered").value_or(Copy{}).roster;
  holding.known = read_file("known").value_or(Copy{}).roster;
  return holding;
}

void Folder::keep_if_better(const Copy& copy, Holding& holding) const {
  if (holding.copy && holding.copy->position >= copy.roster.position) {
    if (is_set_back(*holding.copy, copy.roster)) set_aside(copy);
    return;
  }
  if (holding.copy && is_set_back(copy.roster, *holding.copy)) {
    set_aside(read_copy(file("copy")).value_or(Copy{}));
  }
  write_copy(file("copy"), copy);
  describe(copy, holding);
}

fs::path Folder::aside(const Roster& roster) const {
  const auto [generation, revision] = roster.position;
  return file(
      fmt::format("set-aside/{:016x}-{}-{}.bak", roster.cluster_life.id, generation, revision));
}

void Folder::set_aside(const Copy& copy) const {
  const fs::path name = aside(copy.roster);
  if (fs::exists(name)) return;
  write_copy(name, copy);
  spdlog::warn("records: what this node had is kept as {}", name.native());
}

void Folder::write_roster(const std::string& name, const Roster& roster) const {
  write_copy(file(name), {roster});
}

void Folder::remove(const fs::path& member) const {
  os::exit_if_folder_is_lost();
  const fs::path trash = file("trash");
  fs::remove_all(trash);
  fs::rename(member, trash);
  fs::remove_all(trash);
}

}  // namespace adhex::etcd
