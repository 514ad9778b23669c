#include "sim/sim_archive.hpp"
#include "support/sweeps.hpp"

#include <algorithm>
#include <cstdlib>

namespace adhex::sim {
namespace {

using Kind = ArchiveError::Kind;
using Error = std::optional<ArchiveError>;

constexpr Duration patience = std::chrono::seconds(20);

class OpenedArchive final : public Archive {
 public:
  OpenedArchive(SimArchive& archive, World& world, Host& host, const std::string& key)
      : archive_(archive), key_(key), world_(world), host_(host) {}

  void put(const std::string& name, std::vector<Bytes> parts, Done done) override {
    std::string whole;
    for (const Bytes& part : parts) whole += part.view();
    const auto effect = [&archive = seen(), &objects = seen().folders[key_], name,
                         whole](bool fails) -> Error {
      if (archive.is_read_only) return ArchiveError{Kind::unusable, "it is read-only"};
      if (archive.size() + whole.size() > archive.capacity)
        return ArchiveError{Kind::full, "it is full"};
      if (archive.loses_draft(name)) return ArchiveError{Kind::unusable, "can't rename " + name};
      objects[fails ? name + "~" : name] =
          Bytes::copy(whole.substr(0, whole.size() >> (fails ? 1 : 0)));
      archive.changed();
      return std::nullopt;
    };
    run(effect, std::move(done));
  }

  void get(const std::string& name, Range range, Got done) override {
    const auto found = std::make_shared<Bytes>();
    const auto effect = [=, &archive = seen(), key = key_,
                         &objects = seen().folders[key_]](bool /*fails*/) -> Error {
      if (!objects.contains(name) && archive.hides_absence) return ArchiveError{.reason = "denied"};
      if (!objects.contains(name)) return ArchiveError{Kind::missing, name + " is missing"};
      const Bytes& whole = objects.at(name);
      const std::size_t first = std::min(range.first, whole.size());
      *found = whole.slice(first, std::min(range.size, whole.size() - first));
      if (name.ends_with(".entry") && found->size() == whole.size())
        archive.entries_read[key][name] = whole;
      return std::nullopt;
    };
    run(effect, [found, done](const Error& error) { done(*found, error); });
  }

  void list(Listed done) override {
    const auto names = std::make_shared<std::vector<std::string>>();
    const auto effect = [names, &archive = seen(), key = key_](bool /*fails*/) -> Error {
      *names = archive.list(key);
      return std::nullopt;
    };
    run(effect, [names, done](const Error& error) { done(*names, error); });
  }

  void remove(std::vector<std::string> names, Done done) override {
    const auto effect = [&archive = seen(), &objects = seen().folders[key_],
                         names](bool fails) -> Error {
      if (archive.is_read_only) return ArchiveError{Kind::unusable, "it is read-only"};
      for (std::size_t i = 0; i < names.size() >> (fails ? 1 : 0); ++i) {
        objects.erase(names[i]);
        archive.changed();
      }
      return std::nullopt;
    };
    if (!archive_.held_removals) return run(effect, std::move(done));
    archive_.held_removals->emplace_back([effect] { effect(false); });
    run([](bool /*fails*/) { return Error(); }, std::move(done));
  }

 private:
  SimArchive& seen() const {
    const auto found = archive_.unmounted.find(host_.name());
    return found == archive_.unmounted.end() || found->second == nullptr ? archive_
                                                                         : *found->second;
  }

  void run(const std::function<Error(bool fails)>& effect, Done done) {
    Random& random = world_.random;
    const auto answer = lifetime_.bind(std::move(done));
    if (archive_.unmounted.contains(host_.name()) && &seen() == &archive_)
      return host_.after({}, std::bind_front(answer, ArchiveError{.reason = "it sees no folder"}));
    if (archive_.hangs || random.chance(archive_.late)) {
      if (!archive_.hangs) world_.after(random.up_to(2 * patience), [effect] { effect(false); });
      return host_.after(patience, std::bind_front(answer, ArchiveError{.reason = "it hangs"}));
    }
    const auto take_effect = [&host = host_, effect, answer,
                              fails = random.chance(archive_.failing),
                              back = random.up_to(archive_.delay)] {
      const Error error = effect(fails);
      host.after(back, std::bind_front(answer, fails ? ArchiveError{.reason = "it fails"} : error));
    };
    host_.after(random.up_to(archive_.delay), take_effect);
  }

  SimArchive& archive_;
  std::string key_;
  World& world_;
  Host& host_;
  Lifetime lifetime_;
};

}  // namespace

std::uint64_t SimArchive::size() const {
  std::uint64_t total = 0;
  for (const auto& [key, objects] : folders) {
    for (const auto& [name, bytes] : objects) total += bytes.size();
  }
  return total;
}

std::vector<std::string> SimArchive::list(const std::string& key) const {
  std::set<std::string> names;
  for (const auto& [folder, objects] : folders) {
    if (folder.starts_with(key + '/') && !objects.empty())
      names.insert(first_folder_of(folder.substr(key.size() + 1)));
    if (folder != key) continue;
    for (const auto& [name, bytes] : objects) names.insert(name);
  }
  return {names.begin(), names.end()};
}

Bytes SimArchive::get(const std::string& key, const std::string& name) const {
  const bool is_there = folders.contains(key) && folders.at(key).contains(name);
  return is_there ? folders.at(key).at(name) : Bytes();
}

OpenArchive SimArchive::opener(World& world, Host& host) {
  return [this, &world, &host](const std::string& /*location*/, const std::string& key) {
    return std::make_unique<OpenedArchive>(*this, world, host, key);
  };
}

std::pair<std::uint64_t, std::uint64_t> archive_seeds() {
  const char* given = std::getenv("ADHEX_ARCHIVE_SEEDS");
  const std::string seeds = given != nullptr ? given : "0-" + std::to_string(swept(12) - 1);
  return {std::stoul(seeds), std::stoul(seeds.substr(seeds.find('-') + 1))};
}

}  // namespace adhex::sim
