#include "os/machine.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/fs.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netpacket/packet.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>
#include <asio/ip/address_v4.hpp>
#include <asio/ip/host_name.hpp>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

#include "base/hash.hpp"
#include "os/cgroups.hpp"
#include "os/socket.hpp"
#include "os/tuning.hpp"

namespace adhex::os {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> own_cgroups() {
  std::ifstream groups("/proc/self/cgroup");
  std::ifstream mounts("/proc/self/mountinfo");
  return cgroup_folders(groups, mounts);
}

/// The positive numbers that a file starts with. "max" and -1 mean that there is no limit.
std::vector<double> limits_in(const fs::path& file) {
  std::ifstream text(file);
  std::vector<double> numbers;
  for (double number = 0; text >> number && number > 0;) numbers.push_back(number);
  return numbers;
}

double core_quota(const fs::path& cgroup) {
  std::vector<double> quota_and_period;
  for (const char* file : {"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"}) {
    for (const double number : limits_in(cgroup / file)) quota_and_period.push_back(number);
  }
  return quota_and_period.size() == 2 ? quota_and_period[0] / quota_and_period[1] : HUGE_VAL;
}

/// Under `ulimit -v` or `-d`. Those also count what is only reserved: for the libraries, and a
/// stack for each thread that computes or serves.
double address_space_for_data(int threads) {
  constexpr double libraries = 128 << 20;
  constexpr int serving_threads = 16;
  rlimit all{RLIM_INFINITY};
  rlimit data{RLIM_INFINITY};
  ::getrlimit(RLIMIT_AS, &all);
  ::getrlimit(RLIMIT_DATA, &data);
  const auto limit = static_cast<double>(std::min(all.rlim_cur, data.rlim_cur));
  const double stacks = double{most_stack_bytes} * (threads + serving_threads);
  return std::max(limit - libraries - stacks, limit / 4);
}

template <class Visit>
void for_each_address(int family, Visit visit) {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == family) visit(*entry);
  }
  ::freeifaddrs(first);
}

/// IPv6 addresses come and go by themselves, which would make one machine look like two.
std::set<std::string> interface_addresses() {
  std::set<std::string> addresses;
  for_each_address(AF_INET, [&](const ifaddrs& entry) {
    const in_addr number = reinterpret_cast<const sockaddr_in*>(entry.ifa_addr)->sin_addr;
    addresses.insert(asio::ip::address_v4(ntohl(number.s_addr)).to_string());
  });
  return addresses;
}

std::string first_word_of(const char* file) {
  std::string word;
  std::ifstream(file) >> word;
  return word;
}

std::string installation_id() { return first_word_of("/etc/machine-id"); }

std::string boot_id() { return first_word_of("/proc/sys/kernel/random/boot_id"); }

bool is_card(const ifaddrs& entry) {
  std::error_code unknown;
  return fs::exists(fs::path("/sys/class/net") / entry.ifa_name / "device", unknown);
}

/// The hardware address that a card came with, whichever it has been given since. Empty if the card
/// does not say.
std::string permanent_address(const Descriptor& socket, const ifaddrs& card) {
  constexpr std::uint32_t longest = 8;  // Longer ones, such as InfiniBand's, change at each boot.
  const ethtool_perm_addr question{.cmd = ETHTOOL_GPERMADDR, .size = longest};
  std::array<char, sizeof question + longest> exchange{};
  std::memcpy(exchange.data(), &question, sizeof question);
  ifreq request{};
  std::string_view(card.ifa_name).copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = exchange.data();
  if (::ioctl(socket.get(), SIOCETHTOOL, &request) != 0) return "";
  return {exchange.begin() + sizeof question, exchange.end()};
}

/// The kernel gives a namespace's inode again once it has gone. Its cookie comes once in a boot,
/// but needs Linux 5.14.
std::string network_namespace(const Descriptor& socket) {
  std::uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  ::getsockopt(socket.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size);
  std::error_code unknown;
  return fmt::format("{} {}", cookie, fs::read_symlink("/proc/self/ns/net", unknown).native());
}

}  // namespace

int usable_cores() {
  cpu_set_t allowed;
  const bool known = ::sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  double cores =
      known ? CPU_COUNT(&allowed) : static_cast<int>(std::thread::hardware_concurrency());
  for (const fs::path& cgroup : own_cgroups()) cores = std::min(cores, core_quota(cgroup));
  return std::max(1, static_cast<int>(std::ceil(cores)));
}

bool has_core_quota() {
  return std::ranges::any_of(own_cgroups(),
                             [](const fs::path& cgroup) { return core_quota(cgroup) < HUGE_VAL; });
}

std::uint64_t usable_memory(int threads) {
  auto bytes = static_cast<double>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  bytes = std::min(bytes, address_space_for_data(threads));
  for (const fs::path& cgroup : own_cgroups()) {
    for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      for (const double limit : limits_in(cgroup / file)) bytes = std::min(bytes, limit);
    }
  }
  return static_cast<std::uint64_t>(bytes);
}

std::string machine_identity(const Address& own) {
  constexpr std::size_t digits = 12;
  // Clones of one image share their machine-id and perhaps their name, but not their addresses.
  // A node's own address adds to the set only where it is translated from outside.
  std::set<std::string> addresses = interface_addresses();
  const Address resolved{resolve(own.host)};
  if (!resolved.is_loopback()) addresses.insert(resolved.host);
  const Hash hash = checksum(fmt::format("{} {}", installation_id(), fmt::join(addresses, " ")));
  return asio::ip::host_name() + "-" + hash.hex().substr(0, digits);
}

/// Clones of one image share their machine-id, but not their network cards. Bridges and tunnels
/// come and go, so they count only in a container, which has no card, and lasts for one boot at
/// most.
std::uint64_t hardware_identity() {
  std::set<std::string> cards;
  std::set<std::string> others;
  for_each_address(AF_PACKET, [&](const ifaddrs& entry) {
    const auto* link = reinterpret_cast<const sockaddr_ll*>(entry.ifa_addr);
    // Longer addresses than the struct declares, such as InfiniBand's, change at each boot.
    if (link->sll_halen > sizeof link->sll_addr) return;
    (is_card(entry) ? cards : others)
        .insert(
            fmt::format("{:02x}", fmt::join(link->sll_addr, link->sll_addr + link->sll_halen, "")));
  });
  if (cards.empty()) {
    cards = std::move(others);
    cards.insert({boot_id(), asio::ip::host_name()});
  }
  return checksum(fmt::format("{} {}", installation_id(), fmt::join(cards, " "))).low | 1;
}

/// The firmware's or the hypervisor's ids, as far as this user may read them, and what the cards
/// came with. A container has no card, and is known by its network namespace.
std::uint64_t instance_identity() {
  const Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  std::set<std::string> parts;
  for_each_address(AF_PACKET, [&](const ifaddrs& entry) {
    if (is_card(entry)) parts.insert(permanent_address(socket, entry));
  });
  if (parts.empty()) parts.insert(network_namespace(socket));
  for (const char* file : {"/sys/class/dmi/id/product_uuid", "/sys/class/dmi/id/board_asset_tag",
                           "/sys/hypervisor/uuid"})
    parts.insert(first_word_of(file));
  return checksum(fmt::format("{}", fmt::join(parts, " "))).low | 1;
}

/// Clones of one image share their file system's own id. A project's quota is room of its own.
std::uint64_t volume_identity(const std::filesystem::path& folder) {
  const std::string boot = boot_id();
  const Descriptor opened{::open(folder.c_str(), O_RDONLY | O_CLOEXEC)};
  struct stat status {};
  if (boot.empty() || !opened || ::fstat(opened.get(), &status) != 0) return 0;
  fsxattr attributes{};
  ::ioctl(opened.get(), FS_IOC_FSGETXATTR, &attributes);  // Not every file system has them.
  return checksum(fmt::format("{} {} {}", boot, status.st_dev, attributes.fsx_projid)).low;
}

}  // namespace adhex::os
