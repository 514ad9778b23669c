// How a block's exchanges fill its cache, agree on it with the neighbours, and draw on it.
#include "base/hash.hpp"
#include "sweep/ghosts.hpp"

namespace adhex::sweep {

using halo::Pass;

Parity Ghosts::Cached::actual_parity() const {
  Parity all = 0;
  for (const std::vector<Rounds>* of_end : {&here, &there}) {
    for (const Rounds rounds : *of_end) all ^= std::bit_cast<Parity>(rounds);
  }
  return all;
}

std::uint64_t Ghosts::bytes_of_pasts() const {
  std::uint64_t bytes = 0;
  for (const Lane& lane : lanes_) {
    for (const std::vector<halo::Stream>* streams : {&lane.out, &lane.in}) {
      for (const halo::Stream& stream : *streams) bytes += stream.bytes();
    }
  }
  return bytes;
}

void Ghosts::keep_in_cache(const Lane& lane) {
  if (std::exchange(opens_stretch_, false)) {
    cache_.open(lane.transfer.occasion.step / problem_.round_steps);
    for (std::size_t link = 0; link < of_stepper_.links(); ++link) {
      if (context_.is_remote(of_stepper_.neighbour(link))) cache_.follow(link, lane.in[link]);
    }
  }
  for (const std::size_t link : links_) {
    const halo::Message& message = lane.transfer.in[lane.duties[link].place];
    if (message.coded)
      cache_.keep(link, message, of_stepper_.incoming(link, Pass::forward, lane.payload));
  }
  cache_.end_round();
}

/// The message is checked as it was when it first came. It passed then, so if it fails now, the
/// cache has changed. Every use has this check, so no save needs to read the cache.
void Ghosts::replay(const Lane& lane, std::size_t link, halo::Ledger& ledger, Values* departures) {
  try {
    apply_cached(lane, link, ledger, departures);
  } catch (const halo::Unsound&) {
    model::throw_corrupted("cached ghosts");
    throw;
  }
}

void Ghosts::apply_cached(const Lane& lane, std::size_t link, halo::Ledger& ledger,
                          Values* departures) {
  halo::Occasion occasion = lane.transfer.occasion;
  const auto kept = cache_.replay(link, occasion.step / problem_.round_steps);
  if (!kept) {
    if (of_stepper_.incoming(link, Pass::forward, lane.payload).empty()) return;
    throw halo::Unsound(fmt::format("at step {}, cached ghosts are missing", occasion.step));
  }
  occasion.pass = Pass::forward;
  occasion.place = kept->message.name.occasion.place;
  of_stepper_.receive(occasion, link, kept->message, lane.payload, ledger,
                      {&kept->stream, departures});
}

std::uint64_t Ghosts::hash_of_sleep(std::size_t link) const {
  std::uint64_t hash = 0;
  for (int step = 0; step < problem_.steps && band_.changes_at(step); step += band::period_steps) {
    hash += of_stepper_.is_asleep(link, band_.awake_at(step)) ? mix(step + 1) : 0;
  }
  return hash;
}

/// The two ends also compare when the link sleeps, since one would wait for ever if they differed.
Routine Ghosts::tell_cached_rounds() {
  cache_.close();
  cached_.assign(of_stepper_.links(), {});
  Transfer& transfer = open_lane({.pass = Pass::cached_rounds}).transfer;
  for (std::size_t link = 0; link < cached_.size(); ++link) {
    cached_[link].here = cache_.held(link);
    transfer.out.push_back({.name = of_stepper_.name_to(link, transfer.occasion),
                            .signals = Bytes::adopt(cached_[link].here)});
    halo::Message& message = transfer.out.back();
    message.mask_hash = hash_of_sleep(link) + checksum(message.signals.view()).low;
    transfer.expected.push_back(of_stepper_.name_from(link, transfer.occasion));
  }
  co_await finish(Pass::cached_rounds);
  for (std::size_t link = 0; link < cached_.size(); ++link) {
    const halo::Message& message = transfer.in[link];
    if (message.name != transfer.expected[link] ||
        message.mask_hash != hash_of_sleep(link) + checksum(message.signals.view()).low) {
      throw halo::Unsound(fmt::format("blocks {} and {} disagree on when their link sleeps",
                                      transfer.expected[link].source,
                                      transfer.expected[link].target));
    }
    cached_[link].there = message.signals.to_vector<Rounds>();
    cached_[link].parity = cached_[link].actual_parity();
  }
  transfer.in.clear();
}

}  // namespace adhex::sweep
