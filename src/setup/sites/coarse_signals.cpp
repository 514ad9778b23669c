#include "setup/sites/coarse_signals.hpp"

#include <numeric>

#include "model/observables/lead_groups.hpp"

namespace adhex::setup {
namespace {

constexpr double columns_in_an_upstroke = 2.5;
constexpr std::size_t most_columns = 384;
constexpr double least_tap = 2e-3;
/// The variance of the error before the beat, beside that of its highest part.
constexpr double least_variance = 0.1;
/// The share by which the misfit is raised, for about the square of that gain's logarithm.
constexpr double price_of_chest_gain = 0.5;

double total_of(const LeadValues& values) {
  const auto list = values.list();
  return std::accumulate(list.begin(), list.end(), 0.0);
}

double mean_of(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0) / static_cast<double>(values.size());
}

/// After the last tick, it grows as it did then.
LeadValues summed_at(const Excitation& summed, double ticks) {
  if (ticks <= 0) return {};
  const auto before = static_cast<std::size_t>(std::min<double>(ticks, summed.size() - 2));
  const auto part = static_cast<float>(ticks - static_cast<double>(before));
  return summed[before] + (summed[before + 1] - summed[before]) * part;
}

}  // namespace

CoarseSignals::CoarseSignals(const model::Waves& recording, const model::Filter& filter,
                             double upstroke, double longest)
    : is_chest_(recording.is_chest), upstroke_(upstroke) {
  const double step = recording.interval;
  const double wanted = std::max(upstroke / columns_in_an_upstroke, 2 * longest / most_columns);
  const auto samples = static_cast<std::size_t>(
      std::clamp(std::round(wanted / step), 1.0, static_cast<double>(recording.columns)));
  interval_ = static_cast<double>(samples) * step;
  find_middle(recording, 2 * samples);
  if (!std::isfinite(middle_)) return;
  const auto first = static_cast<std::size_t>(std::max(middle_ - longest, 0.0) / step);
  first_time_ = static_cast<double>(first) * step + (interval_ - step) / 2;
  for (std::size_t column = first; column + samples <= recording.columns; column += samples) {
    if (static_cast<double>(column) * step > middle_ + longest || columns_.size() == most_columns)
      break;
    const auto mean = [&](std::size_t lead) {
      const std::size_t place = lead * recording.columns + column;
      if (place >= recording.recorded.size()) return double{NAN};
      return mean_of(std::span(recording.recorded).subspan(place, samples));
    };
    columns_.push_back(
        {LeadValues::of([&](std::size_t lead) { return std::isnan(mean(lead)) ? 0 : mean(lead); }),
         LeadValues::of([&](std::size_t lead) { return !std::isnan(mean(lead)); })});
  }
  weigh_columns();
  find_taps(filter, step, samples);
}

/// The coarse heart's error grows with the fronts, so a beat's first, low columns count for more.
void CoarseSignals::weigh_columns() {
  constexpr std::size_t ahead = 2;
  Values highest;
  for (const Column& column : columns_)
    highest.push_back(std::max(total_of(column.weighted * column.weighted),
                               highest.empty() ? 0 : highest.back()));
  for (std::size_t i = 0; i < columns_.size() && highest.back() > 0; ++i) {
    const double so_far = highest[std::min(i + ahead, highest.size() - 1)] / highest.back();
    const auto weight = static_cast<float>(1 / (so_far + least_variance));
    Column& column = columns_[i];
    size_ += weight * total_of(column.weighted * column.weighted);
    column = {column.weighted * weight, column.weights * weight};
  }
}

/// Fourth powers of the slopes leave noise and T waves little say.
void CoarseSignals::find_middle(const model::Waves& recording, std::size_t lag) {
  double total = 0;
  for (std::size_t column = lag; column < recording.columns; ++column) {
    double square = 0;
    for (std::size_t i = column; i < recording.recorded.size(); i += recording.columns) {
      const double rise = recording.recorded[i] - recording.recorded[i - lag];
      if (!std::isnan(rise)) square += rise * rise;
    }
    total += square * square;
    middle_ += square * square * static_cast<double>(2 * column - lag) / 2;
  }
  middle_ *= recording.interval / total;
}

/// From what the filter makes of one column.
void CoarseSignals::find_taps(const model::Filter& filter, double interval, std::size_t samples) {
  const std::size_t reach = columns_.size() + 1;
  Values response(2 * reach * samples);
  std::fill_n(&response[reach * samples], samples, 1.0);
  model::filter_rows(response, response.size(), interval, filter);
  for (std::size_t column = 0; column < 2 * reach; ++column) {
    const double tap = mean_of(std::span(response).subspan(column * samples, samples));
    if (std::abs(tap) >= least_tap)
      taps_.emplace_back(static_cast<int>(column) - static_cast<int>(reach), tap);
  }
}

void CoarseSignals::sum_up(Excitation& excitation) {
  LeadValues excited;
  LeadValues sum;
  for (LeadValues& tick : excitation) {
    excited += std::exchange(tick, sum);
    sum += excited;
  }
}

double CoarseSignals::misfit(const Excitation& summed, const TickClock& clock) const {
  const int count = static_cast<int>(columns_.size());
  const double half = upstroke_ / clock.tick / 2;
  const double first = (first_time_ - clock.zero) / clock.tick;
  const double apart = interval_ / clock.tick;
  thread_local std::vector<LeadValues> simulated;
  simulated.resize(columns_.size());
  for (int column = 0; column < count; ++column) {
    const double ticks = first + column * apart;
    simulated[column] = summed_at(summed, ticks + half) - summed_at(summed, ticks - half);
  }
  LeadValues products;
  LeadValues squares;
  for (int column = 0; column < count; ++column) {
    LeadValues value;
    for (const auto& [delay, factor] : taps_)
      value += simulated[std::clamp(column - delay, 0, count - 1)] * factor;
    products += value * columns_[column].weighted;
    squares += value * value * columns_[column].weights;
  }
  model::GroupSums sums;
  const auto product = products.list();
  const auto square = squares.list();
  for (std::size_t lead = 0; lead < product.size(); ++lead)
    sums.add(lead < is_chest_.size() && is_chest_[lead], product[lead], square[lead]);
  const double gain = sums.best_chest_gain();
  const double price = 1 + price_of_chest_gain * (gain - 1) * (gain - 1) / gain;
  return std::min((1 - sums.explained(gain) / size_) * price, 1 - sums.explained(1) / size_);
}

}  // namespace adhex::setup
