// A survey's shots mostly share their receivers and their wavelet, and a job's record is small.
#include <map>
#include <string_view>

#include "base/error.hpp"
#include "model/problem.hpp"

namespace adhex::model {
namespace {

/// In memory. A smaller problem is written as it is.
constexpr std::size_t least_folded_bytes = std::size_t{1} << 20;

std::size_t bytes_of(const auto& list) { return list.size() * sizeof(list[0]); }

std::vector<SharedList<Receiver>*> receivers_of(Problem& problem) {
  std::vector<SharedList<Receiver>*> lists;
  for (Beat& beat : problem.beats) lists.push_back(&beat.receivers);
  return lists;
}

std::vector<SharedList<double>*> wavelets_of(Problem& problem) {
  std::vector<SharedList<double>*> lists;
  for (Beat& beat : problem.beats) {
    for (Stimulus& stimulus : beat.stimuli) lists.push_back(&stimulus.wavelet);
  }
  return lists;
}

/// Empties each list that equals an earlier one. first_equal(place) finds that.
std::vector<std::uint32_t> fold(const auto& lists, const auto& first_equal) {
  std::vector<std::uint32_t> firsts;
  for (std::uint32_t place = 0; place < lists.size(); ++place) firsts.push_back(first_equal(place));
  for (std::uint32_t place = 0; place < lists.size(); ++place) {
    if (firsts[place] != place) *lists[place] = {};
  }
  return firsts;
}

void refill(const auto& lists, const std::vector<std::uint32_t>& firsts) {
  if (firsts.size() != lists.size()) bad_input("a job's repeats do not suit its beats");
  std::size_t bytes = 0;
  for (std::size_t place = 0; place < lists.size(); ++place) {
    if (firsts[place] > place) bad_input("a job's repeats do not suit its beats");
    bytes += bytes_of(*lists[firsts[place]]);
    if (bytes > Repeats::most_bytes) {
      bad_input("a job's receivers or wavelets are past the limit of {} bytes",
                Repeats::most_bytes);
    }
    *lists[place] = *lists[firsts[place]];
  }
}

}  // namespace

std::optional<Problem> Problem::folded() const {
  std::size_t bytes = 0;
  for (const Beat& beat : beats) {
    bytes += bytes_of(beat.receivers);
    for (const Stimulus& stimulus : beat.stimuli) bytes += bytes_of(stimulus.wavelet);
  }
  if (repeats || bytes < least_folded_bytes) return std::nullopt;
  Problem copy = *this;
  const auto receivers = receivers_of(copy);
  const auto same_receivers = [&](std::uint32_t place) {
    std::uint32_t first = 0;
    while (first < place && *receivers[first] != *receivers[place]) ++first;
    return first;
  };
  const auto wavelets = wavelets_of(copy);
  std::map<std::string_view, std::uint32_t> seen;
  std::map<const double*, std::uint32_t> shared;
  const auto same_wavelet = [&](std::uint32_t place) {
    const SharedList<double>& values = *wavelets[place];
    if (shared.contains(values.data())) return shared.at(values.data());
    const std::string_view bits(reinterpret_cast<const char*>(values.data()), bytes_of(values));
    return shared[values.data()] = seen.try_emplace(bits, place).first->second;
  };
  copy.repeats = {fold(receivers, same_receivers), fold(wavelets, same_wavelet)};
  return copy;
}

void Problem::unfold() {
  if (!repeats) return;
  refill(receivers_of(*this), repeats->receivers);
  refill(wavelets_of(*this), repeats->wavelets);
  repeats.reset();
}

}  // namespace adhex::model
