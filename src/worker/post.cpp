#include "worker/post.hpp"

#include <algorithm>

#include "base/codec.hpp"

namespace adhex::worker {
namespace {

constexpr Duration patience = std::chrono::milliseconds(150);
/// A parcel that a live peer has sent this often in vain will not come.
constexpr int most_repeats = 2000;

}  // namespace

Bytes encode_ghosts(const GhostMessage& message) { return encode(message); }

GhostMessage decode_ghosts(const Bytes& bytes) { return decode<GhostMessage>(bytes); }

Post::Post(Host& host, JobId job, Epoch epoch, const Setup& setup,
           std::function<void(std::size_t)> complete)
    : host_(host), job_(job), epoch_(epoch), setup_(setup), complete_(std::move(complete)) {
  for (std::size_t block = 0; block < setup.job.problem.blocks.size(); ++block) {
    if (setup.placement.of(block) != host.name()) continue;
    for (std::size_t lane = 0; lane < halo::lanes; ++lane) mailboxes_[{block, lane}];
  }
}

std::optional<std::size_t> Post::index_of(BlockId block) const {
  const auto& blocks = setup_.job.problem.blocks;
  const auto found = std::ranges::lower_bound(blocks, block, {}, &model::BlockInfo::id);
  if (found == blocks.end() || found->id != block) return std::nullopt;
  return found - blocks.begin();
}

Post::Mailbox* Post::mailbox_of(BlockId block, const halo::Occasion& occasion) {
  const auto index = index_of(block);
  const auto found =
      index ? mailboxes_.find({*index, halo::lane_of(occasion.pass)}) : mailboxes_.end();
  return found == mailboxes_.end() ? nullptr : &found->second;
}

void Post::send(const NodeName& to, std::variant<Delivery, Query> body) {
  Bytes message = encode_ghosts({job_, epoch_, std::move(body)});
  bytes_sent_ += message.size();
  host_.send(to, Channel::ghosts, std::move(message));
}

void Post::swap(std::size_t block, const sweep::Swap& swap) {
  for (sweep::Trade* trade : swap.fresh) start(block, *trade);
  Mailbox& mailbox = mailboxes_.at({block, swap.lane});
  mailbox.awaited = mailbox.waiting != nullptr;
  if (!mailbox.awaited) complete_(block);
}

void Post::start(std::size_t block, sweep::Trade& trade) {
  if (trade.expected.empty()) return;
  Mailbox& mailbox = mailboxes_.at({block, halo::lane_of(trade.occasion.pass)});
  trade.in.resize(trade.expected.size());
  mailbox.waiting = &trade;
  mailbox.arrived.assign(trade.expected.size(), false);
  mailbox.missing = trade.expected.size();
  mailbox.since = host_.now();
  mailbox.repeats = 0;
  for (halo::Parcel& parcel : std::exchange(mailbox.early, {})) deliver(std::move(parcel));
  dispatch(std::move(trade.out), mailbox);
}

void Post::dispatch(std::vector<halo::Parcel> parcels, Mailbox& from) {
  std::map<NodeName, Delivery> remote;
  if (from.sent.size() == 2) from.sent.pop_front();
  from.sent.emplace_back();
  for (halo::Parcel& parcel : parcels) {
    const NodeName& node = node_of(parcel.name.target);
    if (node == host_.name()) {
      deliver(std::move(parcel));
    } else {
      from.sent.back().push_back(parcel);
      remote[node].parcels.push_back(std::move(parcel));
    }
  }
  for (auto& [node, delivery] : remote) send(node, std::move(delivery));
}

std::optional<std::size_t> Post::missing_link(const Mailbox& mailbox, const halo::Name& name) {
  if (mailbox.waiting == nullptr) return std::nullopt;
  const auto& expected = mailbox.waiting->expected;
  const auto found = std::ranges::lower_bound(expected, name.direction, {}, &halo::Name::direction);
  const std::size_t link = found - expected.begin();
  if (found == expected.end() || *found != name || mailbox.arrived[link]) return std::nullopt;
  return link;
}

void Post::deliver(halo::Parcel parcel) {
  const BlockId target = parcel.name.target;
  Mailbox* mailbox = mailbox_of(target, parcel.name.occasion);
  if (mailbox == nullptr) return;
  const auto link = missing_link(*mailbox, parcel.name);
  if (!link) {
    const std::uint64_t first = mailbox->next_place + (mailbox->waiting == nullptr ? 0 : 1);
    const std::uint64_t place = parcel.name.occasion.place;
    if (place == first) mailbox->early.push_back(std::move(parcel));
    return;
  }
  mailbox->waiting->in[*link] = std::move(parcel);
  mailbox->arrived[*link] = true;
  if (--mailbox->missing > 0) return;
  mailbox->waiting = nullptr;
  ++mailbox->next_place;
  if (std::exchange(mailbox->awaited, false)) complete_(*index_of(target));
}

void Post::hear(const NodeName& from, GhostMessage message) {
  if (auto* delivery = std::get_if<Delivery>(&message.body)) {
    for (halo::Parcel& parcel : delivery->parcels) deliver(std::move(parcel));
  } else {
    answer(from, std::get<Query>(message.body));
  }
}

const halo::Parcel* Post::find_sent(const halo::Name& name) {
  const Mailbox* mailbox = mailbox_of(name.source, name.occasion);
  if (mailbox == nullptr) return nullptr;
  for (const auto& parcels : mailbox->sent) {
    const auto found = std::ranges::find(parcels, name, &halo::Parcel::name);
    if (found != parcels.end()) return &*found;
  }
  return nullptr;
}

void Post::answer(const NodeName& from, const Query& query) {
  Query reply;
  Delivery again;
  for (const halo::Name& name : query.names) {
    if (query.kind == Query::Kind::these_were_sent) {
      Mailbox* mailbox = mailbox_of(name.target, name.occasion);
      if (mailbox == nullptr || !missing_link(*mailbox, name)) continue;
      ++mailbox->repeats;
      reply.names.push_back(name);
    } else if (const halo::Parcel* parcel = find_sent(name)) {
      reply.names.push_back(name);
      again.parcels.push_back(*parcel);
    }
  }
  if (query.kind == Query::Kind::send_again) return send(from, std::move(again));
  const bool asked = query.kind == Query::Kind::which_were_sent;
  reply.kind = asked ? Query::Kind::these_were_sent : Query::Kind::send_again;
  if (asked || !reply.names.empty()) send(from, std::move(reply));
}

void Post::chase() {
  std::map<NodeName, Query> queries;
  std::map<NodeName, Duration> overdue;
  for (const auto& [block, mailbox] : mailboxes_) {
    if (mailbox.waiting == nullptr || host_.now() - mailbox.since < patience) continue;
    for (std::size_t link = 0; link < mailbox.arrived.size(); ++link) {
      const halo::Name& name = mailbox.waiting->expected[link];
      const NodeName& node = node_of(name.source);
      if (mailbox.arrived[link] || node == host_.name()) continue;
      queries[node].names.push_back(name);
      overdue[node] = overdue_.contains(node) ? overdue_[node] : host_.now();
    }
  }
  overdue_ = std::move(overdue);
  for (auto& [node, query] : queries) send(node, std::move(query));
}

void Post::add_to(Report& report) const {
  report.effort.ghost_bytes += bytes_sent_;
  for (const auto& [node, since] : overdue_) {
    const Duration heard = std::max(since, host_.last_heard(node).value_or(since));
    if (host_.now() - heard > setup_.silence) report.silences.push_back({host_.name(), node});
  }
  for (const auto& [block, mailbox] : mailboxes_) {
    if (mailbox.waiting == nullptr || mailbox.repeats < most_repeats) continue;
    report.fault = {
        Fault::Kind::unsound,
        fmt::format("at step {}, a contribution to block {} never arrived",
                    mailbox.waiting->occasion.step, setup_.job.problem.blocks[block.first].id)};
  }
}

void Post::forgive() { overdue_.clear(); }

}  // namespace adhex::worker
