#include "etcd/server.hpp"

#include <fmt/ranges.h>
#include <sys/mman.h>

#include <charconv>

#include "etcd/allowance.hpp"
#include "etcd/space.hpp"
#include "etcd/version.hpp"
#include "os/files.hpp"

namespace adhex::etcd {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::string_view scheme = "https://";
constexpr const char* version_file = "etcd-version";
constexpr std::uintmax_t largest_log = std::uintmax_t{8} << 20;
constexpr Duration salvage_limit = 5min;

const std::vector<std::string> common_flags = {
    "--client-cert-auth",
    "--peer-client-cert-auth",
    "--logger=zap",
    // At "warn" it writes a line for every call through the gateway.
    "--log-level=error",
    "--max-txn-ops=2048",
    "--max-request-bytes=16777216",
    "--quota-backend-bytes=" + std::to_string(quota_bytes),
    "--auto-compaction-mode=revision",
    "--auto-compaction-retention=10000",
    "--max-wals=2",
};

std::string url_of(const os::Address& address) { return std::string(scheme) + address.text(); }

std::string member_name(const Seat& seat) {
  return fmt::format("{}-{:016x}", seat.node, seat.life);
}

void add_flags(os::Command& command, const std::vector<std::string>& flags) {
  command.arguments.insert(command.arguments.end(), flags.begin(), flags.end());
}

void rotate(const fs::path& log) {
  if (fs::exists(log) && fs::file_size(log) > largest_log) fs::rename(log, log.native() + ".old");
}

/// It prints to a file in memory, since the disk may be full.
std::string printed_version(const fs::path& program) {
  const Descriptor memory(::memfd_create("etcd-version", MFD_CLOEXEC));
  if (!memory) os::fail_with_errno("ask for the version of", program.native());
  const fs::path output = fmt::format("/proc/self/fd/{}", memory.get());
  os::Process process(
      {.program = program, .arguments = {"--version"}, .withheld = {"ETCD_"}, .log = output});
  os::wait_until([&] { return process.exit_code().has_value(); }, 1min);
  return std::string(os::read_file(output).view());
}

}  // namespace

std::string peer_url(const Seat& seat) {
  return fmt::format("{}{:016x}@{}", scheme, seat.life,
                     os::Address::parse(seat.address).etcd_peer().text());
}

Life life_in(const std::string& peer_url) {
  Life life = 0;
  const std::string_view rest = std::string_view(peer_url).substr(scheme.size());
  std::from_chars(rest.begin(), rest.end(), life, 16);
  return life;
}

Server::Server(Folder folder, os::Address address)
    : folder_(std::move(folder)), address_(std::move(address)) {
  const auto program = os::find_program("etcd");
  if (!program) {
    fail("a lasting cluster needs the program etcd, beside adhex or on PATH (Debian: etcd-server)");
  }
  program_ = *program;
  const std::string printed = printed_version(program_);
  version_ = parse_version(printed);
  for (const Folder::Leftover& leftover : folder_.members()) {
    // Release 0.2.0 has noted it once for all its members.
    const fs::path own = leftover.path / version_file;
    std::error_code error;  // The disk is damaged, and the node must start to say so.
    const fs::path note = fs::exists(own, error) ? own : folder_.file(version_file);
    if (error || !fs::exists(note, error)) continue;
    const Bytes noted = os::read_file(note);
    if (!is_same_build(noted.view(), printed))
      check_can_read(version_, noted.view(), leftover.path);
  }
}

os::Command Server::command(const fs::path& data, const Tls& tls) const {
  os::Command command{.program = program_,
                      .arguments = common_flags,
                      .environment = {"NO_PROXY=*", "GOMAXPROCS=4", "GOGC=25"},
                      // etcd takes any flag from these, even one that moves its log elsewhere.
                      .withheld = {"ETCD_"},
                      .log = folder_.file("etcd.log"),
                      .dies_with_parent = true};
  add_flags(command, flags_for(version_));
  rotate(command.log);
  const auto add_file = [&](const std::string& flag, const std::string& text) {
    const std::string file = folder_.file(flag + ".pem");
    os::write_file(file, text);
    add_flags(command, {fmt::format("--{}-file={}", flag, file),
                        fmt::format("--peer-{}-file={}", flag, file)});
  };
  add_file("trusted-ca", tls.authority);
  add_file("cert", tls.own.certificate);
  add_file("key", tls.own.key);
  const std::string client = url_of(client_address(address_));
  add_flags(command, {"--data-dir=" + data.native(), "--listen-client-urls=" + client,
                      "--advertise-client-urls=" + client});
  return command;
}

os::Command Server::member(const Seat& self, const Launch& launch, const Tls& tls) const {
  const std::int64_t generation = launch.roster.position.generation;
  const fs::path data = folder_.member(generation, self.life);
  os::write_file(data / version_file, print_version(version_));
  std::vector<std::string> peers;
  for (const Seat& seat : launch.roster.seats) {
    peers.push_back(member_name(seat) + "=" + peer_url(seat));
  }
  os::Command member = command(data, tls);
  add_flags(member,
            {"--name=" + member_name(self),
             "--listen-peer-urls=" + url_of({address_.listen_host(), address_.etcd_peer().port}),
             "--initial-advertise-peer-urls=" + peer_url(self),
             fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
             fmt::format("--initial-cluster-token={}-{:016x}", generation, launch.founder),
             fmt::format("--initial-cluster-state={}", launch.founding ? "new" : "existing"),
             // etcd's own check refuses any change for 5 s after one. next_change() checks instead.
             "--strict-reconfig-check=false",
             // A member that was starved or cut off can't depose a leader that the others hear.
             "--pre-vote", "--heartbeat-interval=50", "--election-timeout=500"});
  return member;
}

std::optional<Copy> Server::salvage(const Folder::Leftover& leftover,
                                    const std::atomic<bool>& stopping) const {
  // etcd makes this folder under another name, and renames it before it writes any entry.
  if (!fs::exists(leftover.path / "member/wal")) return std::nullopt;
  const fs::path log = folder_.file("etcd.log");
  rotate(log);
  const std::size_t logged = fs::exists(log) ? fs::file_size(log) : 0;
  try {
    // Each entry reaches the database as it is applied, so a panic at the end loses none.
    return read(leftover, {"--force-new-cluster", "--backend-batch-limit=1"}, stopping);
  } catch (const Failure&) {
    // So ends the replay of a whole log that leaves its member without a vote.
    if (os::read_file(log).view().find("panic: removed all voters", logged) == std::string::npos)
      throw;
  }
  return read_database_alone(leftover, stopping);
}

std::optional<Copy> Server::read_database_alone(const Folder::Leftover& leftover,
                                                const std::atomic<bool>& stopping) const {
  // Within the leftover, so that it goes with it.
  const fs::path alone = leftover.path / "alone";
  drop_spare_log(leftover.path);
  fs::remove_all(alone);
  os::make_folders(alone / "member/snap");
  std::error_code error;
  if (!fs::copy_file(leftover.path / "member/snap/db", alone / "member/snap/db", error)) {
    fail("cannot copy its database: {}", error.message());
  }
  return read({alone, leftover.generation}, {"--initial-cluster=default=https://127.0.0.1:0"},
              stopping);
}

std::optional<Copy> Server::read(const Folder::Leftover& leftover,
                                 const std::vector<std::string>& flags,
                                 const std::atomic<bool>& stopping) const {
  make_room_to_read(leftover.path);
  const Tls tls = make_tls(os::make_authority("adhex salvage"), address_);
  os::Command reader = command(leftover.path, tls);
  add_flags(reader, flags);
  add_flags(reader, {"--listen-peer-urls=https://127.0.0.1:0",
                     "--initial-advertise-peer-urls=https://127.0.0.1:0", "--heartbeat-interval=10",
                     "--election-timeout=50"});
  os::Process process(reader);
  Gateway gateway(address_, tls);
  os::wait_until([&] { return stopping || process.exit_code() || has_leader(gateway); },
                 salvage_limit);
  drop_spare_log(leftover.path);  // The reader has made another.
  if (const auto code = process.exit_code()) fail("{}", obituary(*code));
  return Table(gateway, leftover.generation).dump();
}

std::string Server::obituary(int exit_code) const {
  return fmt::format("etcd ended with code {}; see {}", exit_code,
                     folder_.file("etcd.log").native());
}

}  // namespace adhex::etcd
