// Runs the checks of checks.hpp. They change the trust, and a kept register must not change. So
// between two steps the trust lies under other names, which differ from step to step.
#include "driver/phases/checks.hpp"
#include "driver/phases/fit_phase.hpp"

namespace adhex::driver {
namespace {

constexpr std::array checks{
    check_rims,     check_walls, try_rivals, doubt_flattened_patches, check_level_of_durations,
    doubt_overhangs};

std::string checked_name(const std::string& trust, int finished) {
  return fmt::format("checked.{}.{}", trust, finished);
}

class Checking : public FitPhase {
 public:
  Checking(Fit& fit, saves::Checking& saved) : FitPhase(fit), saved_(saved) {}

  /// Up to the first check that had anything to do.
  Routine run() override {
    fitted_.bring_back();
    take_checked_trust(fit_, saved_.checks);
    const auto is_left = [&] { return saved_.checks < std::ssize(checks); };
    const Stages& stages = fit_.runner.stages;
    for (const auto before = stages.count(); is_left() && stages.count() == before;) {
      co_await checks.at(saved_.checks)(fitted_);
      if (fit_.next) co_return put_checked_trust_by(fit_, saved_.checks);
      ++saved_.checks;
      ++fit_.saved.steps_of_trust;
    }
    if (is_left()) co_return put_checked_trust_by(fit_, saved_.checks);
    co_await end_checks(fit_);
  }

  sweep::Names kept_registers() const override { return checked_trust(fit_, saved_.checks); }
  Part part() const override { return Part::checks; }
  double fraction(double /*run*/) const override { return 1.0 * saved_.checks / checks.size(); }
  Saving saving() const override {
    return if_room(saved_.checks == 0 ? Saving::always : Saving::if_idle);
  }

 private:
  saves::Checking& saved_;
  Fitted fitted_{fit_};
};

}  // namespace

int all_checks() { return checks.size(); }

sweep::Names checked_trust(const Fit& fit, int finished) {
  sweep::Names names = fit::trust_names(fit.settings);
  for (std::string& name : names) name = checked_name(name, finished);
  return names;
}

void put_checked_trust_by(Fit& fit, int finished) {
  for (const std::string& name : fit::trust_names(fit.settings)) {
    fit.ops.insert(fit.ops.end(),
                   {sweep::Copy{name, checked_name(name, finished)}, fit::Drop{{name}}});
  }
}

void take_checked_trust(Fit& fit, int finished) {
  for (const std::string& name : fit::trust_names(fit.settings)) {
    const std::string kept = checked_name(name, finished);
    fit.ops.insert(fit.ops.end(), {sweep::Copy{kept, name}, fit::Drop{{kept}}});
  }
}

void begin_checks(Fit& fit) {
  put_checked_trust_by(fit, 0);
  ++fit.saved.steps_of_trust;
  fit.become(saves::Checking{});
}

PhasePointer make_phase(Fit& fit, saves::Checking& saved) {
  return std::make_unique<Checking>(fit, saved);
}

}  // namespace adhex::driver
