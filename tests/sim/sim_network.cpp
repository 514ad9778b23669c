#include <spdlog/spdlog.h>

#include <algorithm>

#include "sim/sim_host.hpp"

namespace adhex::sim {

bool Network::passes(const NodeName& from, const NodeName& to) const {
  return !mute.contains(from) && !deaf.contains(to) && (cuts.empty() || !cuts.contains({from, to}));
}

SimHost& World::add(const NodeName& name, int threads) {
  ADHEX_CHECK(!hosts_.contains(name));
  return *(hosts_[name] = std::make_unique<SimHost>(*this, name, threads));
}

void World::arrive(SimHost& to, Duration time, Message message) {
  at(time, [this, &to, message = std::move(message)]() mutable {
    if (tunnels && to.alive() && message.from != message.to)
      to.process_.spend(Tunnels::cost_of(message.bytes.size()));
    if (to.paused() || to.process_.busy()) {
      to.process_.run([&to, message = std::move(message)] { to.receive(message); });
    } else if (to.alive()) {
      to.receive(message);
    }
  });
}

void World::deliver(Message message) {
  SimHost& to = host(message.to);
  arrive(to, now(), std::move(message));
}

void World::transmit(SimHost& from, Message message) {
  ++messages;
  note(message.bytes.size());
  spdlog::trace("sends {} bytes to {} on channel {}", message.bytes.size(), message.to,
                static_cast<int>(message.channel));
  if ((network.tap && !network.tap(message)) || !hosts_.contains(message.to)) return;
  SimHost& to = host(message.to);
  if (&to == &from) return arrive(to, now(), std::move(message));
  if (!network.passes(message.from, message.to) || random.chance(network.loss)) return;
  const bool is_long = message.bytes.size() > 1500;
  if (is_long && (network.narrow.contains(message.from) || network.narrow.contains(message.to)))
    return;

  const auto size = static_cast<double>(message.bytes.size());
  from.link_busy_until_ =
      std::max(from.link_busy_until_, now()) + from_seconds(size / network.bytes_per_second);
  Duration& in_order = from.last_arrival_[&to];
  in_order =
      std::max(in_order, from.link_busy_until_ + network.delay + random.up_to(network.jitter));
  if (tunnels) {
    const Duration open =
        tunnels->pass({from.name(), from.process_}, {to.name(), to.process_}, message.bytes.size());
    in_order = std::max(in_order, open + network.delay);
  }
  if (random.chance(network.duplication)) {
    arrive(to, in_order + random.up_to(network.lateness), message);
  }
  const bool late = random.chance(network.reordering);
  arrive(to, in_order + (late ? random.up_to(network.lateness) : Duration()), std::move(message));
}

void World::travel(Callback arrived) {
  if (random.chance(network.loss)) return;
  after(network.delay + random.up_to(network.jitter), std::move(arrived));
}

void World::call(const NodeName& node, Service service, const User& user, Bytes request,
                 std::function<void(Answer)> done, Duration timeout) {
  const auto waiting = std::make_shared<std::function<void(Answer)>>(std::move(done));
  const auto end = [waiting](Answer answer) {
    if (*waiting) std::exchange(*waiting, nullptr)(std::move(answer));
  };
  const auto respond = [=, this](const Answer& answer) {
    if (!network.mute.contains(node)) travel([=] { end(answer); });
  };
  SimHost& server = host(node);
  const auto handle = [=, &server, request = std::move(request)] {
    if (!server.handlers_[service]) return;
    try {
      server.handlers_[service](user, request, [=](const Bytes& reply) { respond({reply}); });
    } catch (const Failure& failure) {
      respond({.failure = failure});
    }
  };
  after(timeout, [end] { end({}); });
  if (!network.deaf.contains(node)) travel([=, &server] { server.process_.run(handle); });
}

Answer World::call_and_wait(const NodeName& node, Service service, const User& user, Bytes request,
                            Duration timeout) {
  std::optional<Answer> answer;
  const auto keep = [&](Answer came) { answer = std::move(came); };
  call(node, service, user, std::move(request), keep, timeout);
  run_until([&] { return answer.has_value(); }, timeout);
  return answer.value_or(Answer());
}

}  // namespace adhex::sim
