#include "archive/dispatch.hpp"

#include "base/codec.hpp"
#include "control/timing.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::archive {
namespace {

constexpr Duration poll_period = 500ms;

}  // namespace

std::shared_ptr<void> Dispatch::send(const NodeName& node, Errand errand, Done done) {
  const std::uint64_t id = host_.random();
  const auto awaited = std::make_shared<Awaited>(Awaited{node, std::move(errand), std::move(done)});
  awaited_[id] = awaited;
  send_errand(id, *awaited);
  poll_later(id);
  return awaited;
}

std::shared_ptr<Dispatch::Awaited> Dispatch::find(std::uint64_t id) const {
  const auto found = awaited_.find(id);
  return found == awaited_.end() ? nullptr : found->second.lock();
}

void Dispatch::send_errand(std::uint64_t id, Awaited& awaited) {
  const control::ArchiveOrder order{id, encode(awaited.errand)};
  awaited.arrived_by = host_.now() + send_large(host_, awaited.node, order);
}

void Dispatch::poll_later(std::uint64_t id) {
  host_.after(poll_period, lifetime_.bind([this, id] { poll(id); }));
}

void Dispatch::poll(std::uint64_t id) {
  const std::shared_ptr<Awaited> awaited = find(id);
  if (!awaited) {
    awaited_.erase(id);
    return;
  }
  if (host_.now() >= awaited->arrived_by) ++awaited->unanswered;
  // A new cluster's leader is no member yet.
  const bool is_down = awaited->node != host_.name() && !members_.answers(awaited->node);
  if (is_down || awaited->unanswered > errand_silence / poll_period) {
    awaited_.erase(id);
    return awaited->done(std::nullopt);
  }
  control::send(host_, awaited->node, control::ArchiveOrder{id});
  poll_later(id);
}

void Dispatch::receive(const NodeName& from, const control::ArchiveReply& reply) {
  const std::shared_ptr<Awaited> awaited = find(reply.id);
  if (!awaited || awaited->node != from) return;
  if (!reply.has_errand) {
    if (host_.now() >= awaited->arrived_by) send_errand(reply.id, *awaited);
    return;
  }
  awaited->unanswered = 0;
  if (reply.result.empty()) return;
  count_coding(reply.result);
  awaited_.erase(reply.id);
  awaited->done(decode<ErrandResult>(reply.result));
}

}  // namespace adhex::archive
