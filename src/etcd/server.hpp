// Starts etcd processes. Each dies with the thread that started it.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "etcd/folder.hpp"
#include "etcd/version.hpp"
#include "os/process.hpp"

namespace adhex::etcd {

/// Holds the life as the URL's user name. A joining member takes its identity from whichever entry
/// of the member list has its URL, and this way even a stale list can't give it an earlier life's.
std::string peer_url(const Seat& seat);
/// 0 if the URL is not one of ours.
Life life_in(const std::string& peer_url);

class Server {
 public:
  /// Throws a Failure if there is no etcd program, or too old a one.
  Server(Folder folder, os::Address address);

  /// The member of `self`, with an empty log.
  os::Command member(const Seat& self, const Launch& launch, const Tls& tls) const;

  /// What the member that wrote `leftover` knew to be committed; nothing if that was not seeded.
  /// etcd reads it as a cluster of one, under a throwaway authority, so that neither the member's
  /// old peers nor the node's own calls can reach it. Throws a Failure if it can't be read.
  std::optional<Copy> salvage(const Folder::Leftover& leftover,
                              const std::atomic<bool>& stopping) const;

  /// For an error message about a process that has ended.
  std::string obituary(int exit_code) const;

 private:
  os::Command command(const std::filesystem::path& data, const Tls& tls) const;
  std::optional<Copy> read(const Folder::Leftover& leftover, const std::vector<std::string>& flags,
                           const std::atomic<bool>& stopping) const;
  std::optional<Copy> read_database_alone(const Folder::Leftover& leftover,
                                          const std::atomic<bool>& stopping) const;

  Folder folder_;
  os::Address address_;
  std::filesystem::path program_;
  Version version_;
};

}  // namespace adhex::etcd
