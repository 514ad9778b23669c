// Runs a fit over several blocks in one process, on any loss.
#pragma once

#include <deque>
#include <functional>

#include "fit/blur.hpp"
#include "fit/optimiser.hpp"
#include "fit/register_file.hpp"
#include "fit/smoother.hpp"
#include "support/random_grid.hpp"

namespace adhex::fit {

class Rig {
 public:
  /// Takes the targets and adds their gradients. All are whole-grid vectors in C order.
  using Loss = std::function<Evaluated(Fields& fields)>;

  Rig(const Partition& partition, const testing::Tissue& tissue, Fields inputs)
      : grid_(partition.grid), inputs_(std::move(inputs)) {
    for (BlockId id = 0; id < partition.blocks().size(); ++id) {
      const Box box = partition.box(id);
      blocks_.push_back({Cells(grid_, box, 2, Cells::pack_mask(grid_, box, 2, tissue)), {}});
    }
    for (const auto& [name, values] : inputs_) scatter(name, values);
  }

  /// With `crash`, everything that need not be kept is lost before each evaluation.
  std::unique_ptr<Optimiser> fit(const Settings& settings, const Loss& loss, bool crash = false) {
    auto optimiser = make_optimiser(settings);
    while (true) {
      if (crash && optimiser->ask().then != Request::Then::tell_sums) {
        optimiser = make_optimiser(settings, optimiser->state());
        keep_only(optimiser->kept());
      }
      if (!serve(*optimiser, settings, loss)) return optimiser;
    }
  }

  /// Serves one request, and says whether there are more.
  bool serve(Optimiser& optimiser, const Settings& settings, const Loss& loss) {
    const Request request = optimiser.ask();
    const Values sums = run(request.ops);
    if (request.then == Request::Then::tell_sums) optimiser.tell(sums);
    if (request.then == Request::Then::evaluate) optimiser.tell(evaluate(settings, loss));
    return request.then != Request::Then::finish;
  }

  Values run(const std::vector<FieldOp>& ops) {
    Values values;
    for (const FieldOp& op : ops) {
      if (const auto* known = std::get_if<Blur>(&op)) {
        blur(*known);
        continue;
      }
      std::vector<ExactSum> total;
      Fields before;
      for (const std::string& name : reads_ghosts_of(op)) before[name] = gather(name);
      for (auto& [cells, registers] : blocks_) {
        Fields padded;
        for (const auto& [name, whole] : before) padded[name] = part(whole, cells, cells.padded());
        const auto sums = apply(op, cells, registers, padded).unpacked();
        total.resize(sums.size());
        for (std::size_t i = 0; i < sums.size(); ++i) total[i].add(sums[i]);
        peak_ = std::max(peak_, registers.read_only({}).size());
      }
      for (const ExactSum& sum : total) values.push_back(sum.value());
    }
    return values;
  }

  /// 0 where no cell is simulated.
  Values gather(const std::string& name) const {
    Values whole(grid_.box().size());
    for (const Block& block : blocks_) {
      const Values& values = block.registers.read(name);
      block.cells.for_each(block.cells.owned(), [&](Index cell, std::size_t i) {
        whole[grid_.global_index(cell)] = values[i];
      });
    }
    return whole;
  }

  void scatter(const std::string& name, const Values& whole) {
    for (auto& [cells, registers] : blocks_) registers[name] = part(whole, cells, cells.owned());
  }

  /// The most registers that a block has held.
  std::size_t peak() const { return peak_; }

 private:
  struct Block {
    Cells cells;
    Registers registers;
  };

  Values part(const Values& whole, const Cells& cells, const Box& box) const {
    Values values;
    cells.for_each(box, [&](Index cell, std::size_t /*i*/) {
      values.push_back(whole[grid_.global_index(cell)]);
    });
    return values;
  }

  void blur(const Blur& op) {
    std::deque<Blurring> all;
    for (auto& [cells, registers] : blocks_)
      all.emplace_back(op, cells, registers.read(solution_name));
    while (const std::size_t stale = all.front().stale().size()) {
      for (std::size_t vector = 0; vector < stale; ++vector) {
        for (std::size_t i = 0; auto& [cells, registers] : blocks_)
          registers[solution_name] = cells.unpad(all[i++].stale()[vector]);
        const Values whole = gather(solution_name);
        for (std::size_t i = 0; const auto& [cells, registers] : blocks_) {
          Blurring& one = all[i++];
          for (std::size_t cell = 0; const double value : part(whole, cells, cells.padded()))
            replace(one.stale()[vector][cell++], value, one.parity());
        }
      }
      for (Blurring& one : all) one.sweep();
    }
    for (std::size_t i = 0; Block & block : blocks_)
      block.registers[solution_name] = all[i++].result();
  }

  Evaluated evaluate(const Settings& settings, const Loss& loss) {
    Fields fields;
    for (const Unknown& unknown : settings.unknowns) {
      for (const std::string& target : unknown.targets) fields[target] = gather(target);
    }
    const Evaluated evaluated = loss(fields);
    for (const auto& [name, values] : fields) {
      if (name.starts_with("grad_")) scatter(name, values);
    }
    return evaluated;
  }

  void keep_only(const std::vector<std::string>& kept) {
    std::set<std::string, std::less<>> names(kept.begin(), kept.end());
    for (const auto& [name, values] : inputs_) names.insert(name);
    for (Block& block : blocks_) block.registers.keep_only(names);
  }

  Grid grid_;
  Fields inputs_;
  std::vector<Block> blocks_;
  std::size_t peak_ = 0;
};

}  // namespace adhex::fit
