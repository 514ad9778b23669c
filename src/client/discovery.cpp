#include "client/discovery.hpp"

#include <random>
#include <thread>

#include "archive/cluster/layout.hpp"
#include "os/archives.hpp"
#include "os/socket.hpp"

namespace adhex::client {
namespace {

constexpr std::chrono::seconds between_lookups(2);

std::vector<std::string> addresses_under(const os::Address& name) {
  std::vector<std::string> found = os::resolve_all(name.host);
  for (std::string& host : found) host = os::Address{host, name.port}.text();
  return found;
}

std::vector<std::string> addresses_in_archive(const std::string& location) {
  return archive::latest_head(os::ArchiveReader(location)).value_or(archive::Head()).addresses;
}

}  // namespace

Discovery::Discovery(const os::ClusterConfig& cluster) {
  if (!cluster.dns.empty())
    sources_.push_back({std::bind_front(addresses_under, os::Address::parse(cluster.dns))});
  if (!cluster.archive.empty())
    sources_.push_back({std::bind_front(addresses_in_archive, cluster.archive)});
}

std::vector<std::string> Discovery::look(Duration patience) {
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  for (Source& source : sources_) {
    if (source.asked.valid() || now < source.asked_at + between_lookups) continue;
    std::packaged_task<Addresses()> task(source.ask);
    source.asked = task.get_future();
    source.asked_at = now;
    std::thread(std::move(task)).detach();
  }
  Addresses all;
  for (Source& source : sources_) {
    if (source.asked.valid() &&
        source.asked.wait_until(source.asked_at + patience) == std::future_status::ready) {
      try {
        source.found = source.asked.get();
        source.trouble.clear();
      } catch (const Failure& failure) {
        source.trouble = failure.what();
      }
    }
    all.insert(all.end(), source.found.begin(), source.found.end());
  }
  std::ranges::shuffle(all, std::random_device());
  return all;
}

std::string Discovery::trouble() const {
  const std::scoped_lock lock(mutex_);
  for (const Source& source : sources_) {
    if (!source.trouble.empty()) return source.trouble;
  }
  return "";
}

}  // namespace adhex::client
