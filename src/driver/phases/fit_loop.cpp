#include "driver/phases/fit_loop.hpp"

#include <algorithm>
#include <numeric>

#include "driver/phases/search.hpp"
#include "driver/phases/signals.hpp"
#include "fit/trust.hpp"

namespace adhex::driver {
namespace {

struct Stretch {
  std::string_view name;
  double length;  ///< In searches.
};

/// For each Part.
std::array<Stretch, 10> stretches_of(const Fit& fit) {
  const double gradient = 1 / (fit.settings.iterations + 1.0);
  const double trust = fit::probes_after(fit.settings.iterations) * gradient;
  return {{{"search", fit::searches_counted(fit.settings, INFINITY)},
           {"trial of the signals", may_try_signals(fit.problem) ? 1.0 : 0},
           {"trial of the stimuli", 0.25 * trust},
           {"probes for the trust", 0.55 * trust},
           {"rating of the trust", 0.1 * trust},
           {"checks", 0.1 * trust},
           {"trial of a window", 0.5 * trust},
           {fit.settings.sampling ? "samples" : "error bars",
            static_cast<double>(fit.settings.members)},
           {"frames", fit.problem.frame_count() > 0 ? gradient / 3 : 0},
           {"result", 0}}};
}

bool is_coarse(const std::string& name) {
  return sweep::Item::named(name).kind == sweep::Item::Kind::coarse;
}

}  // namespace

Routine FitLoop::run() {
  co_await take_up();
  for (;;) {
    co_await phase_->run();
    if (fit_.saved.is_in<saves::Finishing>()) co_return;
    if (fit_.next) {
      fit_.saved.phase = std::exchange(fit_.next, std::nullopt).value();
      fit_.runner.state.left_out = {};
      if (has_found_room_) fit_.lacks_room = false;
      make();
      co_await fit_.substitute(phase_->stand_ins());
    }
    co_await save();
  }
}

void FitLoop::make() {
  phase_ = std::visit([&](auto& saved) { return make_phase(fit_, saved); }, fit_.saved.phase);
}

Routine FitLoop::take_up() {
  if (fit_.saved.is_in<saves::Starting>()) co_return;
  sweep::Recall fine;
  sweep::Recall coarse;
  for (const ItemId& item : fit_.runner.saves.manifest().items)
    (is_coarse(item.name) ? coarse : fine).registers.push_back(item.name);
  fit_.ops.emplace_back(std::move(fine));
  if (fit_.settings.planted)
    fit_.ops.emplace_back(sweep::Copy{sweep::Plant::recorded_name, model::observed_name(0)});
  co_await fit_.substitute(phase_->stand_ins());
  if (coarse.registers.empty()) co_return;
  co_await phase_->make_coarse_blocks();  // They take the amplitudes that are in force.
  fit_.ops.emplace_back(std::move(coarse));
  co_await fit_.runner.run(std::exchange(fit_.ops, {}));
}

/// The blocks write in the background, while the next step runs.
Routine FitLoop::save() {
  Runner& runner = fit_.runner;
  const Saving saving = phase_->saving();
  // Disks that have no room for a step have none for a second search beside the first's result.
  const bool searches_again = fit_.saved.ending && phase_->search() != nullptr;
  if (fit_.lacks_room && (searches_again || saving == Saving::never))
    co_return runner.saves.skip_keep();
  if (saving == Saving::never || (saving == Saving::if_due && !fit_.is_save_due)) co_return;
  if (saving != Saving::always && !runner.saves.kept()) co_return;
  co_await runner.await_kept();
  sweep::Names kept = fit_.saved.ending ? fit_.fitted_registers() : sweep::Names();
  std::ranges::transform(kept, kept.begin(), sweep::fitted_name);
  if (fit_.saved.ending && fit_.saved.ending->disputed)
    kept.push_back(*fit_.saved.ending->disputed);
  std::ranges::move(phase_->kept_registers(), std::back_inserter(kept));
  if (const Search* search = phase_->search())
    std::ranges::move(search->kept_registers(), std::back_inserter(kept));
  if (fit_.settings.planted) kept.emplace_back(sweep::Plant::recorded_name);
  fit_.ops.emplace_back(runner.saves.keep(kept, point()));
  // The save is of the next evaluation, and a job is never shown behind its save.
  if (Position& at = runner.stages.position; at.evaluation < runner.state.evaluations)
    at = {runner.state.evaluations, 0, Phase::forward};
}

Progress FitLoop::point() const {
  Progress point = fit_.runner.point();
  FitPhase::Preview preview = phase_->preview();
  if (preview.history.empty()) return point;
  point.history = std::move(preview.history);
  for (const std::string& name : differentiated(fit_.problem))
    point.preview.push_back({name, preview.register_of(name)});
  return point;
}

double FitLoop::fraction(double run) const {
  const auto stretches = stretches_of(fit_);
  const auto until = [&](auto end) {
    return std::transform_reduce(stretches.begin(), end, 0.0, std::plus(),
                                 std::mem_fn(&Stretch::length));
  };
  const auto now = std::next(stretches.begin(), static_cast<int>(phase_->part()));
  return (until(now) + now->length * phase_->fraction(run)) / until(stretches.end());
}

std::string_view FitLoop::phase_name() const {
  return stretches_of(fit_).at(static_cast<std::size_t>(phase_->part())).name;
}

Fingerprint FitLoop::seal() const {
  const Search* search = phase_->search();
  return fingerprint(fit_.next, search != nullptr ? search->optimiser().state() : Bytes());
}

bool FitLoop::has_its_job() const {
  const Search* search = phase_->search();
  return (search == nullptr || search->optimiser().has_its_settings()) &&
         fit_.coarse.has_its_problem();
}

}  // namespace adhex::driver
