#include "setup/cutters/parameters.hpp"

#include <algorithm>
#include <cmath>

#include "formats/blame.hpp"
#include "formats/inputs/fibre.hpp"
#include "model/claims.hpp"
#include "model/parameter_names.hpp"
#include "model/registry.hpp"
#include "setup/cutters/layout.hpp"
#include "setup/cutters/walls.hpp"
#include "setup/cutters/worst_fibres.hpp"

namespace adhex::setup {
namespace {

/// A fitted value at a bound has been through exp(log(bound)), and may be a first guess again.
constexpr double bound_slack = 1e-9;

bool is_within(double value, const std::array<double, 2>& bounds) {
  const auto [lower, upper] = bounds;
  return value >= lower - bound_slack * std::abs(lower) &&
         value <= upper + bound_slack * std::abs(upper);
}

fit::Unknown* mover_of(const std::string& parameter, fit::Settings& settings) {
  for (fit::Unknown& unknown : settings.unknowns) {
    if (std::ranges::count(unknown.targets, parameter) != 0) return &unknown;
  }
  return nullptr;
}

/// More conductivity never steadies a step. Of other parameters that is not known.
bool worst_at_upper_bound(const fit::Unknown& unknown) {
  return model::is_conductivity(unknown.targets.front());
}

/// A conductivity's place in a PairedTuning.
int way_of(const model::ParameterInfo& info) { return info.name == "sigma_l" ? 0 : 1; }

/// The least speed that was timed. Where just a front stops is known only roughly.
double slowest_front(const SpeedTable& table, double ratio) { return table.at(ratio).speeds.at(1); }

/// A cell's fitted conductivity of this way, at the job's step and with its elements. One that
/// stopped a front changes as that of the slowest front does.
double with_kept_velocity(const PairedTuning& pair, int way, const std::array<double, 2>& fitted) {
  std::array<Conduction, 2> both;
  for (const int each : {0, 1}) {
    both[each] = {fitted[each]};
    if (!pair.keeps_velocity[each]) continue;
    const double ratio = fitted[1 - each] / fitted[each];
    const double speed = std::max({pair.of_fit[each].speed(fitted[each], ratio),
                                   slowest_front(pair.of_fit[each], ratio),
                                   slowest_front(pair.tables[each], ratio)});
    both[each] = {speed, true};
  }
  const double factor =
      conductivities_for(both, pair.tables)[way] / conductivities_for(both, pair.of_fit)[way];
  return std::isnormal(factor) ? factor * fitted[way] : fitted[way];
}

/// Velocities are read through the typical cell's curve. This takes that back, and uses the cell's.
double tuned_in_cell(const PairedTuning& pair, int way, const std::array<double, 2>& read) {
  std::array<Conduction, 2> both;
  for (const int each : {0, 1}) {
    const auto& curve = pair.fields[each].tuning;
    both[each] = curve ? Conduction{curve->speed(read[each]), true} : Conduction{read[each]};
    if (!(both[each].value > 0 && std::isfinite(both[each].value))) return read[way];
  }
  return pair.keeps_velocity[way] ? with_kept_velocity(pair, way, read)
                                  : conductivities_for(both, pair.tables)[way];
}

}  // namespace

ParameterCutter::ParameterCutter(const JobFile& file, ArrayShelf& shelf, Job& job)
    : file_(file), job_(job), stable_(1U << job.fit.unknowns.size()) {
  model::Problem& problem = job.problem;
  if (file.fibres) {
    sources_.emplace_back(Field(*file.fibres, shelf, problem.grid, 3), nullptr,
                          mover_of(fibre_names[0], job.fit));
  }
  const std::vector<std::string> varied = varied_parameters(
      job.fit.sampling ? fit::changes_of(job.fit.unknowns) : file.fit.samples.of_fit.changes);
  for (const model::ParameterInfo& info : equation_of(problem).info().parameters) {
    fit::Unknown* unknown = mover_of(info.name, job.fit);
    const bool wanted = job.kind != JobKind::fit && job.kind != JobKind::forward &&
                        std::ranges::count(file.differentiate, info.name) != 0;
    problem.parameters.push_back({info.name, std::nullopt, wanted || unknown != nullptr});
    const auto spec = file.parameters.find(info.name);
    if (spec == file.parameters.end()) continue;
    const auto& pair = spec->second.pair;
    if (spec->second.number() != nullptr && unknown == nullptr && !pair &&
        std::ranges::count(varied, info.name) == 0) {
      problem.parameters.back().uniform = *spec->second.number();
    } else {
      sources_.emplace_back(Field(spec->second, shelf, problem.grid), &info, unknown);
    }
    if (pair) sources_.back().partner.emplace(pair->fields[1 - way_of(info)], shelf, problem.grid);
    if (const auto earlier = file.fit.continued.find(info.name);
        earlier != file.fit.continued.end())
      continued_.try_emplace(info.name, Field(earlier->second, shelf, problem.grid), &info,
                             unknown);
  }
  open_own_guesses(shelf);
}

/// The earlier fit replaces them, so a job need not have brought them along to another grid.
void ParameterCutter::open_own_guesses(ArrayShelf& shelf) {
  for (const auto& [name, spec] : file_.fit.own_guesses) {
    try {
      own_.try_emplace(name, spec, shelf, job_.problem.grid, name == fit::fibres_name ? 3 : 1);
    } catch (const Failure& failure) {
      if (failure.kind() != FailureKind::bad_input) throw;
      on_own_guesses_.push_back(fmt::format(
          "{}. So the fit's trials begin at the earlier fit's {}, and may miss its faults",
          failure.what(), name));
    }
  }
}

/// A cell for which the job's own guess has no value takes the earlier fit's.
void ParameterCutter::cut_own_guesses(const Block& block, const Fields& padded) const {
  const Cells& cells = block.cells;
  Fields own;
  for (const auto& [name, field] : own_) {
    Values values = field.read(cells, cells.padded());
    borrow_at_walls(field, cells, cells.padded(), file_.wall_reach, values);
    const bool is_fibre = name == fit::fibres_name;
    for (const std::string& part : is_fibre ? fibre_names : std::vector{name})
      own[part] = padded.at(part);
    for (std::size_t i = 0; i < cells.padded_count(); ++i) {
      if (!is_fibre) {
        if (std::isfinite(values[i])) own[name][i] = values[i];
      } else if (const auto fibre =
                     unit_fibre({values[3 * i], values[3 * i + 1], values[3 * i + 2]})) {
        for (int axis = 0; axis < 3; ++axis) own[fibre_names[axis]][i] = (*fibre)[axis];
      }
    }
  }
  for (auto& [name, values] : own) {
    const auto [lower, upper] = mover_of(name, job_.fit)->bounds;
    for (double& value : values) value = std::clamp(value, lower, upper);
    block.emit(fit::own_name(fit::guess_name(name)), Bytes::adopt(cells.unpad(values)));
  }
}

Values ParameterCutter::read(Source& source, const Cells& cells) const {
  Values values = source.field.read(cells, cells.padded());
  source.borrowed.add(
      borrow_at_walls(source.field, cells, cells.padded(), file_.wall_reach, values));
  return values;
}

std::string ParameterCutter::describe_value(const std::string& parameter, double value) const {
  const auto curve = file_.parameters.at(parameter).tuning;
  return curve ? fmt::format("{:.6g} m/s", curve->speed(value)) : fmt::to_string(value);
}

const std::string& ParameterCutter::bounds_key(const std::string& parameter) const {
  return file_.fit.velocity_bounds.contains(parameter) ? velocity_names.at(parameter) : parameter;
}

std::string ParameterCutter::describe_bounds(const Source& source) const {
  const std::string& name = source.info->name;
  const auto [lower, upper] = source.unknown->bounds;
  const auto given = file_.fit.bounds_in_metres.find(name);
  if (given == file_.fit.bounds_in_metres.end()) {
    return fmt::format("fit.bounds.{} = [{}, {}]{}", name, lower, upper,
                       file_.parameters.at(name).tuning ? " in S/m" : "");
  }
  return fmt::format("fit.bounds.{} = [{}, {}], or {:.4g} to {:.4g} S/m", bounds_key(name),
                     given->second[0], given->second[1], lower, upper);
}

void ParameterCutter::tune_each_cell(const Source& source, const Cells& cells,
                                     Values& values) const {
  const PairedTuning& pair = *file_.parameters.at(source.info->name).pair;
  const int way = way_of(*source.info);
  Values others = source.partner->read(cells, cells.padded());
  borrow_at_walls(*source.partner, cells, cells.padded(), file_.wall_reach, others);
  std::array<double, 3> last{};
  for (std::size_t i = 0; i < values.size(); ++i) {
    if (values[i] != last[0] || others[i] != last[1]) {
      std::array read{values[i], others[i]};
      if (way == 1) std::swap(read[0], read[1]);
      last = {values[i], others[i], tuned_in_cell(pair, way, read)};
    }
    values[i] = last[2];
  }
}

/// On another grid or at another step, bounds in m/s are other conductivities than they were.
void ParameterCutter::clamp_continued(Source& source, Values& values) const {
  const std::string& name = source.info->name;
  const std::string* array = file_.parameters.at(name).array();
  if (array == nullptr || !file_.fit.replaced.contains(*array)) return;
  if (!file_.fit.velocity_bounds.contains(name) || source.unknown->is_factor()) return;
  const auto [lower, upper] = source.unknown->bounds;
  Spread clamped;
  for (double& value : values) {
    if (!(value > 0) || std::isinf(value) || is_within(value, source.unknown->bounds)) continue;
    clamped.add(value);
    value = std::clamp(value, lower, upper);
  }
  source.clamped.add(clamped);
}

Values ParameterCutter::read_scalar(Source& source, const Cells& cells) const {
  Values values = read(source, cells);
  if (source.partner) tune_each_cell(source, cells, values);
  clamp_continued(source, values);
  const model::Sign sign = source.info->sign;
  const bool bounded = checks_bounds_ && source.unknown != nullptr && !source.unknown->is_factor();
  const auto reject = [&](std::size_t i, const std::string& rule) {
    reject_value(source.field, cells, cells.padded(), i,
                 fmt::format("has {}, {}", describe_value(source.info->name, values[i]), rule));
  };
  Spread spread;
  for (std::size_t i = 0; i < values.size(); ++i) {
    const double value = values[i];
    if (std::isnan(value) && !file_.fit.missing_image.empty() &&
        source.field.name().starts_with("fit.continue_from")) {
      reject(i, fmt::format("so that fit had no tissue there. {} showed how its plain arrays lie, "
                            "and there is no such file: put it back",
                            file_.fit.missing_image));
    }
    if (!std::isfinite(value) || !allows(sign, value)) {
      reject(i, fmt::format("but {} must be finite{}{}", source.info->name,
                            sign == model::any_sign ? "" : fmt::format(" and {}", describe(sign)),
                            value == 0 && model::is_conductivity(source.info->name)
                                ? "; to block a front, cut those cells out of the mask"
                                : advice_on_images(source.field, file_.wall_reach)));
    }
    if (bounded && !is_within(value, source.unknown->bounds))
      reject(i, "which is outside " + describe_bounds(source));
    spread.add(value);
  }
  source.values.add(spread);
  return values;
}

Values ParameterCutter::read_aside(const Source& source, const Cells& cells) const {
  Source aside(source.field, source.info, source.unknown);
  if (source.partner) aside.partner.emplace(*source.partner);
  return read_scalar(aside, cells);
}

/// The factor starts where it makes the earlier sigma_l of the job's own. The guess of sigma_t is
/// the one of which that same factor makes the earlier sigma_t.
Values ParameterCutter::read_guess(Source& source, const Cells& cells) const {
  Values guess = read_scalar(source, cells);
  if (source.info->name != "sigma_t" || continued_.empty() || file_.fit.keeps_ratio) return guess;
  const auto start_of = [&](const std::string& name, const Values& own) {
    return continued_.contains(name) ? read_aside(continued_.at(name), cells) : own;
  };
  const auto is_along = [](const Source& one) { return one.info && one.info->name == "sigma_l"; };
  const Values along = read_aside(*std::ranges::find_if(sources_, is_along), cells);
  const Values first_along = start_of("sigma_l", along);
  const Values first_across = start_of("sigma_t", guess);
  for (std::size_t i = 0; i < guess.size(); ++i) {
    const double wanted = first_across[i] * (along[i] / first_along[i]);
    if (!is_within(wanted, {guess[i], guess[i]})) guess[i] = wanted;
  }
  return guess;
}

void ParameterCutter::cut_fibres(Source& source, const Block& block, Fields& padded) const {
  const Values vectors = read(source, block.cells);
  std::array<Values, 3> parts;
  for (Values& part : parts) part.resize(block.cells.padded_count());
  for (std::size_t i = 0; i < parts[0].size(); ++i) {
    const Point given{vectors[3 * i], vectors[3 * i + 1], vectors[3 * i + 2]};
    const auto fibre = unit_fibre(given);
    if (!fibre) {
      reject_value(source.field, block.cells, block.cells.padded(), i,
                   fmt::format("has {}, but a fibre must be finite and not zero", describe(given)));
    }
    for (int axis = 0; axis < 3; ++axis) parts[axis][i] = (*fibre)[axis];
  }
  for (int axis = 0; axis < 3; ++axis) {
    block.emit(source.input(fibre_names[axis]), Bytes::adopt(block.cells.unpad(parts[axis])));
    padded[fibre_names[axis]] = std::move(parts[axis]);
  }
}

Fields ParameterCutter::cut(const Block& block) {
  Fields padded;
  for (Source& source : sources_) {
    if (source.info == nullptr) {
      cut_fibres(source, block, padded);
      continue;
    }
    const std::string& name = source.info->name;
    const Values& values = padded[name] = read_guess(source, block.cells);
    block.emit(source.input(name), Bytes::adopt(block.cells.unpad(values)));
  }
  cut_own_guesses(block, padded);
  const auto emit_first_scale = [&](const std::string& name) {
    Values first = block.cells.unpad(padded.at("sigma_l"));
    for (double& value : first) value *= first_scale_.value_or(1);
    block.emit(name, Bytes::adopt(std::move(first)));
  };
  if (const auto along = continued_.find("sigma_l"); along != continued_.end()) {
    Source& source = along->second;
    const Values earlier = block.cells.unpad(read_scalar(source, block.cells));
    const Values guess = block.cells.unpad(padded.at("sigma_l"));
    Spread clamped;
    for (std::size_t i = 0; i < guess.size(); ++i) {
      if (!is_within(earlier[i] / guess[i], source.unknown->bounds)) clamped.add(earlier[i]);
    }
    source.clamped.add(clamped);
    block.emit(fit::continued_name, Bytes::adopt(Values(earlier)));
    if (job_.fit.continuation) emit_first_scale(fit::own_name(fit::continued_name));
  } else if (const fit::Unknown* mover = mover_of("sigma_l", job_.fit);
             (first_scale_ || job_.fit.sampling) && mover != nullptr && mover->is_factor()) {
    emit_first_scale(fit::continued_name);
  }
  return padded;
}

bool ParameterCutter::skews_samples() const {
  return job_.fit.sampling && are_skewed(fit::changes_of(job_.fit.unknowns));
}

bool ParameterCutter::may_turn_fibres() const {
  return skews_samples() || mover_of(fibre_names[0], job_.fit) != nullptr;
}

void ParameterCutter::find_stable_steps(const Cells& cells, const Fields& guess) {
  const auto tally = [&](unsigned corner, const Fields& fields) {
    model::StepLimit part = equation_of(job_.problem).step_limit(job_.problem, cells, fields);
    if (may_turn_fibres()) part.add(limit_of_oblique_fibres(job_.problem, fields));
    const std::lock_guard lock(stable_mutex_);
    stable_[corner].add(part);
  };
  const std::vector<fit::Unknown>& unknowns = job_.fit.unknowns;
  if (unknowns.empty()) return tally(0, guess);
  unsigned needless = 0;
  for (std::size_t u = 0; u < unknowns.size(); ++u) {
    if (worst_at_upper_bound(unknowns[u]) || unknowns[u].is_fibre()) needless |= 1U << u;
  }
  for (unsigned corner = 0; corner < stable_.size(); ++corner) {
    if ((corner & needless) == 0) tally(corner, at_corner(corner, guess));
  }
}

Fields ParameterCutter::at_corner(unsigned corner, Fields guess) const {
  const std::vector<fit::Unknown>& unknowns = job_.fit.unknowns;
  for (std::size_t u = 0; u < unknowns.size(); ++u) {
    const double bound = unknowns[u].bounds[1 - (corner >> u & 1)];
    const bool factor = unknowns[u].is_factor();
    for (const std::string& target : unknowns[u].targets) {
      for (double& value : guess[target]) value = factor ? value * bound : bound;
    }
  }
  for (const char* name : {"sigma_l", "sigma_t"}) {
    if (!skews_samples() || std::ranges::none_of(unknowns, &fit::Unknown::is_factor)) break;
    for (double& value : guess.at(name)) value *= fit::skew_headroom;
  }
  if (may_turn_fibres()) turn_to_worst(job_.problem, guess);
  return guess;
}

/// Over the corners in which these bits have these values.
double ParameterCutter::least_stable_step(unsigned bits, unsigned values) const {
  double least = INFINITY;
  for (unsigned corner = 0; corner < stable_.size(); ++corner) {
    if ((corner & bits) == values) least = std::min(least, stable_[corner].step());
  }
  return least;
}

/// A front's speed grows with the diffusion and with the cells' stiffness, and each of them
/// shortens the stable step. So no model needs to say which way its parameters work.
void ParameterCutter::orient_unknowns() {
  for (std::size_t u = 0; u < job_.fit.unknowns.size(); ++u) {
    fit::Unknown& unknown = job_.fit.unknowns[u];
    if (unknown.is_fibre() || worst_at_upper_bound(unknown)) continue;
    const double at_upper = least_stable_step(1U << u, 0);
    const double at_lower = least_stable_step(1U << u, 1U << u);
    unknown.quickens = at_upper == at_lower ? 0 : (at_upper < at_lower ? 1 : -1);
  }
}

void ParameterCutter::bound_scale(const ForEachBlock& for_each_block) {
  for (Source& source : sources_) {
    if (source.unknown == nullptr || !source.unknown->is_factor()) continue;
    auto& [lower, upper] = source.unknown->bounds;
    std::string key = source.unknown->name;
    const auto own = file_.fit.target_bounds.find(source.info->name);
    if (own != file_.fit.target_bounds.end()) {
      Source survey(source.field, source.info, source.unknown);
      if (source.partner) survey.partner.emplace(*source.partner);
      Tally guesses;
      for_each_block([&](const Block& block) {
        Spread spread;
        for (const double value : read_guess(survey, block.cells)) spread.add(value);
        guesses.add(spread);
      });
      lower = std::max(lower, own->second[0] / guesses.total().least);
      upper = std::min(upper, own->second[1] / guesses.total().most);
      key = bounds_key(own->first);
    }
    if (checks_bounds_ && (lower > 1 + bound_slack || upper < 1 - bound_slack || lower >= upper)) {
      bad_input(
          "fit.bounds.{} allows a scale from {:.4g} to {:.4g}, but the first guess is a "
          "scale of 1",
          key, lower, upper);
    }
  }
}

Spread ParameterCutter::spread(const std::string& parameter) const {
  Spread spread;
  for (const Source& source : sources_) {
    if (source.info != nullptr && source.info->name == parameter) spread = source.values.total();
  }
  for (const model::Parameter& candidate : job_.problem.parameters) {
    if (candidate.name == parameter && candidate.uniform) spread.add(*candidate.uniform);
  }
  return spread;
}

void ParameterCutter::check_claims() {
  const model::Problem& problem = job_.problem;
  if (model::is_built_in(problem.model)) return;
  std::vector<model::StepTrial::Range> ranges;
  for (const model::Parameter& parameter : problem.parameters) {
    Spread values = spread(parameter.name);
    const fit::Unknown* unknown = mover_of(parameter.name, job_.fit);
    if (unknown != nullptr && !unknown->is_factor()) {
      for (const double bound : unknown->bounds) values.add(bound);
    }
    if (values.count == 0) values.add(0.0);  // A field of fibres, which no step sees.
    ranges.push_back({values.least, values.most});
  }
  blaming(fmt::format("the model {} is unsound at this job's parameters", problem.model),
          [&] { model::check_claims(problem, ranges); });
}

Notes ParameterCutter::notes() const {
  Notes notes = on_own_guesses_;
  for (const auto& [name, source] : continued_) {
    if (source.clamped.total().count == 0) continue;
    notes.push_back(fmt::format(
        "{}: some cells start on a bound, since they are not within a scale of {:.4g} to {:.4g} of "
        "the job's {}",
        source.field.name(), source.unknown->bounds[0], source.unknown->bounds[1], name));
  }
  for (const Source& source : sources_) {
    if (source.clamped.total().count > 0) {
      notes.push_back(
          fmt::format("{}: some cells start on a bound, since on this grid and at this step they "
                      "lie outside {}",
                      source.field.name(), describe_bounds(source)));
    }
    const Spread borrowed = source.borrowed.total();
    if (borrowed.count == 0) continue;
    notes.push_back(source.field.name() + ": " + note_on_borrowing(borrowed));
  }
  return notes;
}

}  // namespace adhex::setup
