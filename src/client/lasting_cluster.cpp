#include "client/lasting_cluster.hpp"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <random>
#include <sstream>

#include "os/caller.hpp"
#include "os/mount_note.hpp"
#include "protocol/job_calls.hpp"

namespace adhex::client {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration time_to_end = 10s;
constexpr Duration time_to_start = 60s;

/// The first and the last port for new nodes: by default, below those that the system hands out.
std::pair<int, int> port_range() {
  const char* given = ::secure_getenv("ADHEX_PORTS");
  std::istringstream text(given != nullptr ? given : "16384-32767");
  int first = 0;
  int last = 0;
  char dash = 0;
  text >> first >> dash >> last;
  if (dash != '-' || first < 1 || last > UINT16_MAX || last < first + os::ports_per_node - 1) {
    bad_input("ADHEX_PORTS must be a range such as 20000-20999, and is '{}'", text.str());
  }
  return {first, last};
}

os::ListedNode listing(std::size_t index, const Descriptor& listener) {
  return {local_node_name(index), os::Address{loopback, os::port_of(listener)}.text()};
}

/// For what a process that has just been killed may hold a moment longer.
template <class Take>
Descriptor once_released(Take take) {
  Descriptor taken;
  const auto succeeds = [&] {
    try {
      taken = take();
    } catch (const Failure&) {
      return false;
    }
    return true;
  };
  return os::wait_until(succeeds, time_to_end) ? std::move(taken) : take();
}

/// The folder may hold the user's own files too.
template <class Number>
void keep_number(const fs::path& file, Number number) {
  std::ifstream old(file);
  Number last = 0;
  if (fs::exists(file) && !(old >> last && (old >> std::ws).eof()))
    bad_input("{} is not the cluster's, and would be overwritten; move it away", file.string());
  os::write_file(file, fmt::format("{}\n", number));
}

std::string last_line(const fs::path& log) {
  std::ifstream lines(log);
  std::string last;
  for (std::string line; std::getline(lines, line);) last = line;
  return last;
}

/// Nothing, with a `reason`, if there is no answer for now.
std::optional<Bytes> ask_for_view(os::Caller& caller, const std::string& address,
                                  std::uint32_t nodes_up, std::string& reason) {
  try {
    const Bytes request = jobs::encode_request(jobs::GetView{nodes_up, 200ms});
    return caller.call(address, Service::jobs, request, time_to_end);
  } catch (const os::Unreachable& error) {
    reason = error.what();
    return std::nullopt;
  }
}

}  // namespace

/// Clusters that start at the same time can't clash, since the sets don't
/// overlap and a set is taken by listening on its first port.
Descriptor listen_on_free_ports(const std::vector<os::ListedNode>& listed) {
  constexpr int tries = 200;
  const auto [first_port, last_port] = port_range();
  const int sets = (last_port + 1 - first_port) / os::ports_per_node;
  std::random_device random;
  for (int left = tries;; --left) {
    const auto port = static_cast<std::uint16_t>(first_port + random() % sets * os::ports_per_node);
    const os::Address address{loopback, port};
    try {
      if (std::ranges::count(listed, address.text(), &os::ListedNode::address) > 0) {
        fail("{} belongs to a node that is listed already", address.text());
      }
      Descriptor listener = os::listen_on(address);
      os::listen_on(address.etcd_peer());
      os::listen_on(address.etcd_client());
      return listener;
    } catch (const Failure&) {
      if (left == 0) throw;
    }
  }
}

void LastingCluster::create(const fs::path& folder, int nodes) {
  if (fs::exists(ClusterFolder{folder}.config())) return;
  std::vector<Descriptor> listeners(with_defaults({.count = nodes}).count);
  const Descriptor lock = os::lock_folder(folder);
  std::vector<os::ListedNode> listed;
  for (Descriptor& listener : listeners) {
    listener = listen_on_free_ports(listed);
    listed.push_back(listing(listed.size(), listener));
  }
  os::write_config(ClusterFolder{folder}.config(), os::make_cluster(std::move(listed), true));
}

LastingCluster::LastingCluster(const fs::path& folder)
    : folder_{fs::weakly_canonical(fs::absolute(folder))},
      config_(os::read_config(folder_.config())) {
  if (!config_.rehearsal) {
    bad_input("{} is for real machines: run `adhex node` on each", folder_.config().string());
  }
  lock_ = once_released([&] { return os::lock_folder(folder_.root); });
}

LastingCluster::~LastingCluster() {
  for (auto& [name, process] : started_) process.detach();
}

LocalNodes LastingCluster::sizes() const {
  LocalNodes nodes{.count = static_cast<int>(config_.nodes.size())};
  std::ifstream(folder_.root / "threads") >> nodes.threads;
  std::ifstream(folder_.root / "memory") >> nodes.memory;
  return with_defaults(nodes);
}

void LastingCluster::resize(int threads, std::uint64_t memory) {
  if (threads != 0) keep_number(folder_.root / "threads", threads);
  if (memory != 0) keep_number(folder_.root / "memory", memory);
}

void LastingCluster::set_zones(int count) { keep_number(folder_.root / "zones", count); }

void LastingCluster::set_notice(double seconds) { keep_number(folder_.root / "notice", seconds); }

const os::ListedNode& LastingCluster::listed(const NodeName& name) const {
  const os::ListedNode* node = config_.find(name);
  if (node == nullptr) bad_input("{} lists no node '{}'", folder_.config().string(), name);
  return *node;
}

void LastingCluster::edit_config(const Callback& edit) {
  os::edit_file(folder_.config(), [&] {
    config_ = os::read_config(folder_.config());
    edit();
    return os::format_config(config_);
  });
}

void LastingCluster::set_archive(const std::string& location) {
  if (location == config_.archive) return;
  const auto runs = [this](const os::ListedNode& node) { return running(node.name).has_value(); };
  if (std::ranges::any_of(config_.nodes, runs))
    bad_input("nodes take their archive as they start, so run `adhex cluster down` first");
  edit_config([&] { os::give_archive(config_, location); });
}

NodeName LastingCluster::add_node() {
  edit_config([&] {
    config_.nodes.push_back(listing(config_.nodes.size(), listen_on_free_ports(config_.nodes)));
    os::check_nodes(config_.nodes);
  });
  return config_.nodes.back().name;
}

std::optional<pid_t> LastingCluster::running(const NodeName& name) const {
  pid_t pid = 0;
  std::ifstream(folder_.node(listed(name).name) / "pid") >> pid;
  std::ifstream arguments(fmt::format("/proc/{}/cmdline", pid));
  for (std::string flag, value; std::getline(arguments, value, '\0'); flag = value) {
    if (flag == "--data" && value == folder_.data(name)) return pid;
  }
  return std::nullopt;
}

void LastingCluster::start(const NodeName& name) {
  if (running(name)) return;
  const os::Address address = os::Address::parse(listed(name).address);
  once_released([&] { return os::lock_folder(folder_.data(name)); });
  const Descriptor listener = once_released([&] { return os::listen_on(address); });
  os::Command command = node_command(folder_, name, sizes(), listener);
  if (int zones = 0; std::ifstream(folder_.root / "zones") >> zones && zones > 0) {
    const auto index = &listed(name) - config_.nodes.data();
    command.arguments.insert(command.arguments.end(),
                             {"--zone", fmt::format("z{}", index % zones)});
  }
  if (std::string notice; std::ifstream(folder_.root / "notice") >> notice)
    command.arguments.insert(command.arguments.end(), {"--notice", notice});
  command.log = folder_.node(name) / "log";
  os::Process process(command);
  os::write_file(folder_.node(name) / "pid", fmt::format("{}\n", process.pid()));
  started_.insert_or_assign(name, std::move(process));
}

int LastingCluster::stop(const std::vector<NodeName>& names) {
  const auto signal_all = [&](int number) {
    return std::count_if(names.begin(), names.end(), [&](const NodeName& name) {
      const std::optional<pid_t> pid = running(name);
      return pid && ::kill(*pid, number) == 0;
    });
  };
  const auto were_running = signal_all(SIGCONT);
  signal_all(SIGINT);
  if (!os::wait_until([&] { return signal_all(0) == 0; }, time_to_end)) signal_all(SIGKILL);
  for (const NodeName& name : names) {
    once_released([&] { return os::lock_folder(folder_.data(name)); });
    fs::remove(folder_.node(name) / "pid");
  }
  return static_cast<int>(were_running);
}

void LastingCluster::check_started() {
  for (auto& [name, process] : started_) {
    if (!process.exit_code()) continue;
    const fs::path log = folder_.node(name) / "log";
    fail("{} ended as it started; {} says: {}", name, log.string(), last_line(log));
  }
}

void LastingCluster::wait_for_all() {
  os::Caller caller(config_);
  std::string reason;
  const auto all_joined = [&] {
    check_started();
    const auto reply =
        ask_for_view(caller, config_.nodes.front().address, config_.nodes.size(), reason);
    const auto view = reply ? jobs::read_reply<jobs::GetView>(*reply, &reason) : std::nullopt;
    if (!view) return false;
    reason = "some nodes have not joined";
    const auto joined = [](const Member& member) { return member.state != Member::State::down; };
    return std::cmp_greater_equal(std::ranges::count_if(view->members, joined),
                                  config_.nodes.size());
  };
  if (!os::wait_until(all_joined, time_to_start)) {
    fail("the cluster is not ready after {} s: {}. Its logs are in {}", seconds(time_to_start),
         reason, (folder_.root / "nodes").string());
  }
}

void LastingCluster::wait_for(const NodeName& name) {
  os::Caller caller(config_);
  std::string reason;
  const auto answers = [&] {
    check_started();
    return ask_for_view(caller, listed(name).address, 0, reason).has_value();
  };
  if (!os::wait_until(answers, time_to_start)) fail("{} does not answer: {}", name, reason);
}

}  // namespace adhex::client
