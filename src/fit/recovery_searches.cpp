#include "fit/recovery_searches.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/codec.hpp"
#include "base/fingerprint.hpp"
#include "fit/error_bars.hpp"
#include "fit/lbfgs.hpp"
#include "fit/level_scan.hpp"
#include "fit/objective.hpp"
#include "fit/registers.hpp"
#include "fit/search.hpp"
#include "fit/signatures.hpp"
#include "model/problem.hpp"

namespace adhex::fit {
namespace {

using Names = std::vector<std::string>;
using Ops = std::vector<FieldOp>;
using Then = Request::Then;

constexpr int sketch_iterations = 15;
constexpr int most_jumps = 2;

enum class Task : std::uint8_t {
  open,           ///< Puts the first guess by.
  descend,        ///< Its last request puts by where the descent has ended.
  find_level,     ///< Of the unknown that is to be scanned.
  scan,           ///< One run of that scan.
  jump,           ///< Puts by the level that the scan prefers.
  find_residuals  ///< A run of the fields that were put by, for Subject::contrast.
};

/// How the descents have ended that the verdict speaks of: the first that found no minimum, if any.
struct Ended {
  Reason reason{Reason::Kind::minimum};
  std::optional<Subject> unconverged;
  bool early = false;      ///< Whether any of them was still gaining.
  bool held_back = false;  ///< Whether any of them was.
  ADHEX_FIELDS(reason, unconverged, early, held_back)
};

struct Searches {
  Task task = Task::open;
  Subject subject = Subject::everything;
  Bytes descent;                   ///< Written only for a save.
  std::vector<Iteration> history;  ///< Of the finished descents.
  int generation = 0;              ///< Of the registers that were put by.
  double cells = 0;
  Extent extent;
  Ended ended;
  bool is_stopped = false;
  int conducting_iterations = 0;
  double weight = 0;          ///< The regulariser's on the fields of recovery, as they last ended.
  std::uint32_t scanned = 0;  ///< The place of that unknown.
  LevelScan scan;
  int jumps = 0;
  bool shows_level = false;
  ADHEX_FIELDS(task, subject, descent, history, generation, cells, extent, ended, is_stopped,
               conducting_iterations, weight, scanned, scan, jumps, shows_level)
};

/// Those that hold an unknown between two descents.
Names registers_of(const Unknown& unknown) {
  Names names = unknown.targets;
  std::ranges::transform(unknown.components(), std::back_inserter(names), level_name);
  return names;
}

std::string put_by_name(const std::string& name, int generation) {
  return fmt::format("between.{}.{}", name, generation);
}

class RecoverySearches final : public Optimiser {
 public:
  RecoverySearches(Settings settings, Searches state)
      : settings_(std::move(settings)),
        plan_(settings_.recovery.value()),
        state_(std::move(state)) {
    if (state_.task == Task::descend) begin_descent(std::exchange(state_.descent, {}));
    join_histories();
  }

  Request ask() const override {
    Request request;
    Ops& ops = request.ops;
    switch (state_.task) {
      case Task::open:
        ops.emplace_back(SumPlaces{});
        for (const Unknown& unknown : settings_.unknowns) ops.emplace_back(Start{unknown});
        add_putting_by(ops);
        break;
      case Task::descend:
        return has_descended() ? hand_over() : pass_on();
      case Task::find_level:
        ops.emplace_back(SumRegions{put_by(level_name(scanned().name))});
        break;
      case Task::scan:
        add_shifted(state_.scan.shift(), ops);
        request.then = Then::run;
        request.least_smoothing = LevelScan::smoothing;
        break;
      case Task::jump:
        add_shifted(state_.scan.best_shift(), ops);
        add_putting_by(ops);
        break;
      case Task::find_residuals:
        add_recall(ops);
        request.then = Then::run;
        request.repolarisation = RepolarisationUse::to_be_sharpened;
    }
    return request;
  }

  void tell(const std::vector<double>& answer) override {
    if (state_.task == Task::open) {
      std::span<const double> sums = answer;
      state_.cells = sums[SumPlaces::count];
      state_.extent = Extent::take(sums);
      ++state_.generation;
      descend(Subject::everything);
    } else if (state_.task == Task::find_level) {
      state_.scan = LevelScan(scanned(), answer.front() / state_.cells);
      state_.task = Task::scan;
    } else if (state_.task == Task::jump) {
      ++state_.generation;
      ++state_.jumps;
      state_.ended = {};
      descend(plan_.conducts_apart ? Subject::conduction : Subject::everything);
    } else if (has_descended()) {
      end_descent();
    } else {
      descent_->tell(answer);
      join_histories();
    }
  }

  void tell(const Evaluated& evaluated) override {
    if (state_.task == Task::descend) return descent_->tell(evaluated);
    if (state_.task == Task::find_residuals) return descend(Subject::contrast);
    ADHEX_CHECK(state_.task == Task::scan);
    state_.scan.tell(evaluated);
    if (state_.scan.is_over()) end_scan();
  }

  Bytes state() const override {
    Searches saved = state_;
    if (descent_) saved.descent = descent_->state();
    return encode(saved);
  }

  Names kept() const override {
    Names names = has_iterated() ? descent_->kept() : Names();
    for (const Unknown& unknown : settings_.unknowns) {
      for (const std::string& name : registers_of(unknown)) names.push_back(put_by(name));
    }
    return names;
  }

  std::string accepted(const std::string& target) const override {
    const bool is_moved = std::ranges::any_of(settings_.unknowns, [&](const Unknown& unknown) {
      return moves(unknown) && std::ranges::count(unknown.targets, target) > 0;
    });
    return is_moved && has_iterated() ? descent_->accepted(target) : put_by(target);
  }

  /// The result still has its evaluation.
  void stop() override {
    if (state_.subject == Subject::result) return;
    state_.is_stopped = true;
    if (has_iterated()) return descent_->stop();
    descend(Subject::result);
  }

  const std::vector<Iteration>& history() const override { return history_; }
  Reason reason() const override {
    return state_.is_stopped ? Reason{Reason::Kind::request} : state_.ended.reason;
  }
  bool converged() const override { return !state_.is_stopped && !state_.ended.unconverged; }
  bool was_held_back() const override { return state_.ended.held_back; }
  std::optional<Course> course() const override {
    return Course{state_.ended.early, state_.conducting_iterations, state_.shows_level};
  }
  bool has_its_settings() const override {
    return fingerprint(settings_) == settings_fingerprint_ &&
           (!descent_ || descent_->has_its_settings());
  }

 private:
  const Unknown& scanned() const { return settings_.unknowns.at(state_.scanned); }
  Objective objective() const { return {settings_, state_.cells, state_.extent}; }
  std::string put_by(const std::string& name) const { return put_by_name(name, state_.generation); }
  bool has_iterated() const { return descent_ && !descent_->history().empty(); }
  bool has_descended() const {
    return state_.subject != Subject::result && descent_->ask().then == Then::finish;
  }

  /// So that a history begins and ends with the job's own loss.
  bool only_evaluates() const {
    return state_.subject == Subject::result ||
           (state_.subject == Subject::everything && plan_.conducts_apart);
  }
  bool holds_conduction() const {
    return state_.subject == Subject::sketch || state_.subject == Subject::recovery ||
           state_.subject == Subject::contrast;
  }
  /// With a false T wave, waveforms would bend the conduction.
  bool moves(const Unknown& unknown) const {
    if (!sets_recovery(unknown)) return !holds_conduction();
    return state_.subject != Subject::conduction || plan_.has_waveforms;
  }
  /// As the finished descents have left them.
  Values sources() const {
    return state_.history.empty() ? first_sources(settings_) : state_.history.back().sources;
  }

  Settings settings_of_descent() const {
    Settings own = settings_;
    std::erase_if(own.unknowns, [&](const Unknown& unknown) { return !moves(unknown); });
    const Values numbers = sources();
    for (std::size_t i = 0; i < numbers.size(); ++i) own.sources[i].first = numbers[i];
    if (holds_conduction()) {
      own.sources.clear();
      // The activation times then say nothing of the weight or of the steps, nor does their noise.
      if (std::exchange(own.timed_beats, 0) > 0) own.noise.reset();
    }
    const bool seeks_spikes = !holds_conduction() && !only_evaluates();
    const bool seeks_t_waves = state_.subject == Subject::recovery && plan_.scans_level;
    if (!seeks_spikes && !seeks_t_waves) own.smoothings.clear();
    if (state_.subject == Subject::sketch)
      own.iterations = std::min(own.iterations, sketch_iterations);
    if (only_evaluates()) own.iterations = 0;
    if (state_.subject == Subject::contrast && own.automatic) own.weight = state_.weight;
    return own;
  }

  void begin_descent(const Bytes& saved) {
    descent_ = make_descent(settings_of_descent(), saved,
                            state_.history.empty() ? Beginning::guess : Beginning::levels);
  }

  void descend(Subject subject) {
    state_.task = Task::descend;
    state_.subject = subject;
    begin_descent({});
  }

  /// Writes all fields, their levels and the sources, as they were put by.
  void add_recall(Ops& ops) const {
    for (const Unknown& unknown : settings_.unknowns) {
      for (const std::string& name : registers_of(unknown))
        ops.emplace_back(Copy{put_by(name), name});
    }
    add_sources(sources(), ops);
  }

  void add_shifted(double shift, Ops& ops) const {
    add_recall(ops);
    ops.emplace_back(ShiftLevels{scanned(), shift});
    objective().add_expand(scanned(), ops);
  }

  /// Of the next generation, in place of all that is kept.
  void add_putting_by(Ops& ops) const {
    for (const Unknown& unknown : settings_.unknowns) {
      for (const std::string& name : registers_of(unknown))
        ops.emplace_back(Copy{name, put_by_name(name, state_.generation + 1)});
    }
    ops.emplace_back(Drop{kept()});
  }

  /// The descent's request, with the fields that it holds.
  Request pass_on() const {
    Request request = descent_->ask();
    if (request.then != Then::evaluate) return request;
    Ops ops;
    for (const Unknown& unknown : settings_.unknowns) {
      if (!moves(unknown)) {
        for (const std::string& target : unknown.targets)
          ops.insert(ops.end(),
                     {Copy{put_by(target), target}, Drop{{model::gradient_name(target)}}});
      } else if (!has_iterated() && !state_.history.empty()) {
        for (const std::string& name : unknown.components())
          ops.emplace_back(Copy{put_by(level_name(name)), start_name(name)});
      }
    }
    if (holds_conduction()) add_sources(sources(), ops);
    request.ops.insert(request.ops.begin(), ops.begin(), ops.end());
    if (state_.subject == Subject::conduction) request.repolarisation = RepolarisationUse::left_out;
    if (state_.subject == Subject::contrast) request.repolarisation = RepolarisationUse::sharpened;
    return request;
  }

  Request hand_over() const {
    Request request{descent_->ask().ops};  // They drop what the descent no longer keeps.
    add_recall(request.ops);
    for (const Unknown& unknown : settings_.unknowns) {
      if (!moves(unknown)) continue;
      request.ops.push_back(descent_->recall(unknown));
      for (const std::string& target : unknown.targets)
        request.ops.emplace_back(Copy{descent_->accepted(target), target});
    }
    add_putting_by(request.ops);
    return request;
  }

  void join_histories() {
    history_ = state_.history;
    if (!descent_) return;
    const int evaluations = history_.empty() ? 0 : history_.back().evaluations;
    for (Iteration row : descent_->history()) {
      row.number = static_cast<int>(history_.size());
      row.evaluations += evaluations;
      row.subject = state_.subject;
      if (holds_conduction()) row.sources = sources();
      history_.push_back(std::move(row));
    }
    forget_earlier_sources(history_);
  }

  void note_ending(const Descent& descent) {
    Ended& ended = state_.ended;
    ended.held_back |= descent.was_held_back();
    ended.early |= ended_early(descent.history(), descent.converged(), settings_.iterations);
    if (ended.unconverged || descent.converged()) return;
    ended.unconverged = state_.subject;
    ended.reason = descent.reason();
  }

  void end_descent() {
    const Settings own = settings_of_descent();
    const std::unique_ptr<Descent> descent = std::move(descent_);
    const Subject subject = state_.subject;
    state_.history = history_;
    ++state_.generation;
    if (only_evaluates()) return descend(state_.is_stopped ? Subject::result : Subject::sketch);
    if (!holds_conduction()) state_.conducting_iterations = static_cast<int>(history_.size());
    if (subject != Subject::sketch && subject != Subject::contrast) note_ending(*descent);
    // That one has gone on with the same fields, from where the other was cut short.
    if (subject == Subject::contrast && descent->converged() &&
        state_.ended.unconverged == Subject::recovery)
      state_.ended = {};
    if (state_.is_stopped || subject == Subject::contrast) return descend(Subject::result);
    if (subject == Subject::sketch) return descend(Subject::conduction);
    if (subject == Subject::conduction) return descend(Subject::recovery);
    state_.weight =
        Objective(own, state_.cells, state_.extent)
            .weight(*std::ranges::find_if(own.unknowns, sets_recovery), history_.back().evaluated);
    plan_.scans_level ? scan_from(0) : sharpen();
  }

  /// The first field of recovery from that place on. One whose level shows fixes the durations'.
  void scan_from(std::uint32_t place) {
    while (place < settings_.unknowns.size() && !sets_recovery(settings_.unknowns[place])) ++place;
    if (place == settings_.unknowns.size()) return sharpen();
    state_.scanned = place;
    state_.task = Task::find_level;
  }

  void end_scan() {
    const LevelScan::Finding finding = state_.scan.finding();
    state_.shows_level = finding == LevelScan::Finding::shown;
    if (finding == LevelScan::Finding::not_shown) return scan_from(state_.scanned + 1);
    if (state_.shows_level || state_.jumps == most_jumps || settings_.iterations == 0)
      return sharpen();
    state_.task = Task::jump;
  }

  /// What a descent has left for want of iterations was not flattened, and would count twice.
  void sharpen() {
    if (state_.weight == 0 || state_.ended.early) return descend(Subject::result);
    state_.task = Task::find_residuals;
  }

  Settings settings_;
  Fingerprint settings_fingerprint_ = fingerprint(settings_);
  const RecoveryPlan& plan_;
  Searches state_;
  std::unique_ptr<Descent> descent_;  ///< In Task::descend.
  std::vector<Iteration> history_;    ///< With that one's.
};

}  // namespace

bool sets_recovery(const Unknown& unknown) {
  return !only_conducts(unknown) && unknown.quickens == 0;
}

std::unique_ptr<Optimiser> make_recovery_searches(const Settings& settings, const Bytes& state) {
  return std::make_unique<RecoverySearches>(settings,
                                            state.empty() ? Searches() : decode<Searches>(state));
}

}  // namespace adhex::fit
