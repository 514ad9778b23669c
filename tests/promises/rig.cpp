#include "promises/rig.hpp"

#include <gtest/gtest.h>

#include "sweep/item.hpp"

namespace adhex::testing {

using namespace std::chrono_literals;

Rig::Rig(CutJob cut_job, int nodes, std::uint64_t seed, int threads)
    : world(seed), job(std::move(cut_job.job)) {
  validate(job);
  for (const auto& [hash, bytes] : cut_job.pieces) pieces_[{.content = hash}] = bytes;
  for (std::size_t i = 0; std::cmp_less(i, nodes); ++i) {
    nodes_.push_back("n" + std::to_string(i));
    store::Pieces& pieces = *this;
    workers_.push_back(std::make_unique<worker::Worker>(world.add(nodes_.back(), threads), pieces));
  }
  driver::Leadership& leadership = *this;
  drivers_.emplace(world.host(nodes_[0]), leadership);
}

void Rig::assign() {
  const std::size_t blocks = teams * job.problem.blocks.size();
  std::vector<std::uint32_t> node_of_block;
  for (std::size_t i = 0; i < blocks; ++i) {
    node_of_block.push_back((i + epoch_) % blocks * nodes_.size() / blocks);
  }
  assign(std::move(node_of_block));
}

void Rig::restart(std::size_t node) {
  store::Pieces& pieces = *this;
  workers_[node] = std::make_unique<worker::Worker>(world.host(nodes_[node]), pieces);
}

void Rig::assign(std::vector<std::uint32_t> node_of_block) {
  if (epoch_ > 0) {
    const Standing heard = has_new_leader ? Standing() : standing();
    const std::string cause =
        tells_causes && !troubles.empty() ? troubles.back().cause : "the test";
    interruptions_.push_back({.cause = cause, .standing = heard, .epoch = epoch_});
  }
  Assignment assignment{.id = 1,
                        .epoch = ++epoch_,
                        .job = job,
                        .progress = progress,
                        .interruptions = interruptions_,
                        .silence = 2s};
  assignment.pause = pause;
  assignment.single_machine = single_machine;
  assignment.archive_period = archive_period;
  assignment.withholds_steps = withholds_steps;
  assignment.temporary = temporary;
  assignment.set_back = set_back;
  assignment.was_removed = was_removed;
  assignment.waited_for_holders = waited_for_holders;
  for (std::uint32_t node = 0; node < nodes_.size(); ++node) {
    if (std::ranges::count(node_of_block, node) > 0)
      assignment.placement.nodes.push_back(nodes_[node]);
  }
  for (const std::uint32_t node : node_of_block) {
    const auto& used = assignment.placement.nodes;
    assignment.placement.node_of_block.push_back(std::ranges::find(used, nodes_[node]) -
                                                 used.begin());
  }
  assignment.shares.assign(assignment.placement.nodes.size(), {memory, disk, 1, most_memory});
  drivers_->start(assignment);
}

void Rig::run(const std::function<bool()>& until) {
  if (epoch_ == 0) assign();
  for (;;) {
    const std::size_t before = troubles.size();
    const auto ended = [&] { return outcome || refusal || troubles.size() > before || until(); };
    ASSERT_TRUE(world.run_until(ended, 10h)) << "the job hangs";
    if (troubles.size() == before) return;
    if (troubles.size() >= most_troubles) {
      refusal = troubles.back().cause;
      return;
    }
    assign();
  }
}

Footprint Rig::largest_footprint() const {
  return std::ranges::max(footprints(job), {}, &Footprint::least);
}

Standing Rig::standing() const { return drivers_->running().at(0).standing; }

Values Rig::output_of_block(const std::string& name, std::uint32_t block) const {
  const Manifest& manifest = outcome.value().manifest;
  const std::string& item = std::ranges::find(outcome->outputs, name, &Output::name)->item;
  return pieces_.at(manifest.piece(*manifest.find(item), block)).to_vector<double>();
}

Values Rig::output(const std::string& name) const {
  const model::Problem& problem = job.problem;
  Values whole(problem.grid.box().size());
  for (std::uint32_t i = 0; i < problem.blocks.size(); ++i) {
    const Box box = problem.partition().box(problem.blocks[i].id);
    const Cells cells(problem.grid, box, problem.round_steps,
                      pieces_.at({.content = job.inputs.at(model::mask_name)[i]}));
    const Values values = output_of_block(name, i);
    cells.for_each(box, [&](Index cell, std::size_t k) {
      whole[problem.grid.global_index(cell)] = values[k];
    });
  }
  return whole;
}

void Rig::lose(const std::string& item, int team) {
  const ItemId* id = progress.value().manifest.find(item);
  ASSERT_NE(id, nullptr) << item;
  lost_.insert(
      pieces_.extract(progress->manifest.piece(*id, team * job.problem.blocks.size() + 1)));
}

std::uint64_t Rig::stored_bytes() const {
  std::uint64_t sum = 0;
  for (const auto& [id, bytes] : pieces_) sum += bytes.size();
  return sum;
}

std::uint64_t Rig::bytes_of_step() const {
  std::uint64_t sum = 0;
  for (const auto& [id, bytes] : pieces_) {
    const auto item = sweep::Item::named(id.item.name);
    if (progress && std::ranges::count(progress->manifest.items, id.item) > 0 &&
        item.kind != sweep::Item::Kind::state)
      sum += bytes.size();
  }
  return sum;
}

void Rig::replace(const std::string& item, const Bytes& bytes) {
  const Manifest& manifest = progress.value().manifest;
  pieces_.at(manifest.piece(*manifest.find(item), 1)) = bytes;
}

void Rig::record(JobId /*job*/, const Progress& saved, Callback recorded) {
  for (const ItemId& item : saved.manifest.items) {
    EXPECT_TRUE(pieces_.contains(saved.manifest.piece(item, 0))) << item.name;
  }
  progress = saved;
  interruptions_.clear();
  std::erase_if(pieces_, [&](const auto& piece) {
    const ItemId& item = piece.first.item;
    return !piece.first.is_input() &&
           std::tie(item.epoch, item.save) <= std::tie(saved.epoch, saved.save) &&
           std::ranges::count(saved.manifest.items, item) == 0 &&
           std::ranges::none_of(saved.left_over, [&](const SavedBeats& beats) {
             return std::ranges::count(beats.manifest.items, item) > 0;
           });
  });
  world.host(nodes_[0]).after(recording_takes, std::move(recorded));
}

void Rig::report(JobId /*job*/, Epoch /*epoch*/, const Trouble& trouble) {
  troubles.push_back(trouble);
}

void Rig::put(const PieceId& id, Bytes bytes, const Hash& /*sum*/, store::Worth /*worth*/,
              store::PutDone done) {
  world.host(id.home).after(
      writing_takes, [this, id, bytes = std::move(bytes), done = std::move(done)] {
        const bool is_new = !pieces_.contains(id) || pieces_[id].view() != bytes.view();
        if (turns_away(id) || (is_new && room && stored_bytes() + bytes.size() > *room))
          return done({store::PutError{turned_away_as, "too few disks have room"}});
        pieces_[id] = bytes;
        done({});
      });
}

void Rig::get(const PieceId& id, std::function<void(store::Fetched)> done) {
  world.host(nodes_[0]).after(100us, [this, id, done = std::move(done)] {
    const auto found = pieces_.find(id);
    if (found == pieces_.end()) return done({missing_is});
    done({store::Fetched::Status::found, found->second});
  });
}

Outcome outcome_of(const Scene& scene, int nodes) {
  Rig rig(cut(scene), nodes);
  rig.run();
  EXPECT_TRUE(rig.outcome) << rig.refusal.value_or("");
  return rig.outcome.value_or(Outcome());
}

}  // namespace adhex::testing
