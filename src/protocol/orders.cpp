#include "protocol/orders.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "model/larchmont.hpp"
#include "sweep/item.hpp"

namespace adhex {

Fault Fault::hang_on(const NodeName& node) {
  return {.message = fmt::format("a computation on {} never ended", node),
          .failed_on = node,
          .hung = true};
}

void EpochWork::merge(const EpochWork& other) {
  cell_steps += other.cell_steps;
  cells += other.cells;
  if (std::pair(other.stage, other.tick) < std::pair(stage, tick))
    std::tie(stage, position, tick) = std::tie(other.stage, other.position, other.tick);
  seconds_ago = std::min(seconds_ago, other.seconds_ago);
}

void Report::merge(const Report& other) {
  done = done && other.done && stage == other.stage;
  stage = std::min(stage, other.stage);
  if (done) {
    totals.add(other.totals);
  } else {
    totals = {};
  }
  slowest_tick = std::min(slowest_tick, other.slowest_tick);
  fastest_tick = std::max(fastest_tick, other.fastest_tick);
  std::erase_if(saves, [&](auto save) { return !std::ranges::binary_search(other.saves, save); });
  for (const auto& [item, theirs] : other.written) {
    Written& own = written[item];
    own.blocks.insert(own.blocks.end(), theirs.blocks.begin(), theirs.blocks.end());
    own.sums.insert(own.sums.end(), theirs.sums.begin(), theirs.sums.end());
    own.vouchers.append(theirs.vouchers);
  }
  drop_unsaved_items();
  save_seconds = std::max(save_seconds, other.save_seconds);
  writing = writing || other.writing;
  lacks_room = lacks_room || other.lacks_room;
  crowded_out = std::max(crowded_out, other.crowded_out);
  effort.add(other.effort);
  paces.insert(paces.end(), other.paces.begin(), other.paces.end());
  silences.insert(silences.end(), other.silences.begin(), other.silences.end());
  // A change in a node's own memory comes first, since it may have caused the others' failures.
  const auto rank = [](const Fault& of) {
    return std::tuple(of.kind, of.corrupted, !of.spares_saves);
  };
  if (other.fault && (!fault || rank(*fault) < rank(*other.fault))) fault = other.fault;
  if (!stuck) stuck = other.stuck;
  if (note.empty()) note = other.note;
  for (const EpochWork& work : other.earlier_work) {
    const auto own = std::ranges::find(earlier_work, work.epoch, &EpochWork::epoch);
    own == earlier_work.end() ? earlier_work.push_back(work) : own->merge(work);
  }
}

/// A record that makes room for the result names all frames, though no save may have followed them.
/// Without its sum, no piece can be found again.
void Report::drop_unsaved_items() {
  std::erase_if(written, [this](const auto& item) {
    const auto& [save, name] = item.first;
    if (!saves.empty() && save <= saves.back()) return false;
    return !done || sweep::Item::named(name).kind != sweep::Item::Kind::frame;
  });
}

ItemVouchers Report::vouchers_for(const Manifest& manifest) const {
  ItemVouchers all;
  for (const ItemId& item : manifest.items) {
    const auto found = written.find({item.save, item.name});
    if (item.epoch != epoch || found == written.end()) continue;
    const Written& pieces = found->second;
    // A piece that is not reported gets the empty pair.
    VoucherList& list = all[item] = {pieces.vouchers.pairs};
    list.pair_of.resize(std::ranges::max(pieces.blocks) + 1, list.pairs.size());
    list.pairs.emplace_back();
    for (std::size_t i = 0; i < pieces.vouchers.size(); ++i)
      list.pair_of[pieces.blocks.at(i)] = pieces.vouchers.pair_of[i];
  }
  return all;
}

Job job_as_run(Job job) {
  for (model::Parameter& parameter : job.problem.parameters) {
    if (job.kind == JobKind::verify && parameter.differentiate) parameter.uniform.reset();
  }
  return job;
}

sweep::Load load_op(const Job& job) {
  sweep::Load load{.larchmont_seed = job.larchmont_seed, .as_guess = job.kind == JobKind::fit};
  for (const auto& input : job.inputs) {
    if (input.first == model::mask_name) {
      load.masked = true;
    } else {
      load.inputs.push_back(input.first);
    }
  }
  for (const model::Parameter& parameter : job.problem.parameters) {
    if (job.kind == JobKind::verify && parameter.differentiate && parameter.uniform) {
      load.constants[parameter.name] = *parameter.uniform;
    }
  }
  for (const auto& [name, value] : model::planted_guess) {
    if (job.fit.planted) load.constants[fit::guess_name(name)] = value;
  }
  return load;
}

Bytes encode_work(const WorkMessage& message) { return encode(message); }

WorkMessage decode_work(const Bytes& bytes) { return decode<WorkMessage>(bytes); }

}  // namespace adhex
