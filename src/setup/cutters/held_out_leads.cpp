#include "setup/cutters/held_out_leads.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

namespace adhex::setup {
namespace {

/// Of a lead's largest weight. Weights such as a third are written with few digits.
constexpr double negligible = 1e-3;

using Weights = std::map<int, double>;

void subtract(Weights& from, double factor, const Weights& other) {
  for (const auto& [key, weight] : other) {
    from[key] -= factor * weight;
    if (std::abs(from[key]) < 1e-12) from.erase(key);
  }
}

/// All sums of some leads, by Gauss's elimination.
class Span {
 public:
  Span(const std::vector<model::Lead>& leads, const std::vector<int>& members) : leads_(leads) {
    for (const int lead : members) {
      Sum rest = rest_of(lead);
      if (const std::optional<int> pivot = pivot_of(rest)) {
        basis_.emplace_back(*pivot, std::move(rest));
        continue;
      }
      for (const auto& [other, share] : rest.of_leads) {
        if (std::abs(share) > negligible) redundant_.insert(other);
      }
    }
  }

  bool contains(int lead) const { return !pivot_of(rest_of(lead)); }
  /// Whether the other members still give this one.
  bool is_redundant(int member) const { return redundant_.contains(member); }

 private:
  struct Sum {
    Weights of_electrodes;
    Weights of_leads;
  };

  static std::optional<int> pivot_of(const Sum& sum) {
    const auto size = [](const auto& entry) { return std::abs(entry.second); };
    const auto largest = std::ranges::max_element(sum.of_electrodes, {}, size);
    if (largest == sum.of_electrodes.end() || size(*largest) <= negligible) return std::nullopt;
    return largest->first;
  }

  Sum rest_of(int lead) const {
    Sum rest{.of_leads = {{lead, 1}}};
    double largest = 0;
    for (const auto& part : leads_[lead].parts) largest = std::max(largest, std::abs(part.weight));
    for (const auto& [electrode, weight] : leads_[lead].parts)
      rest.of_electrodes[electrode] += largest > 0 ? weight / largest : 0;
    for (const auto& [pivot, sum] : basis_) {
      const auto found = rest.of_electrodes.find(pivot);
      if (found == rest.of_electrodes.end()) continue;
      const double factor = found->second / sum.of_electrodes.at(pivot);
      subtract(rest.of_electrodes, factor, sum.of_electrodes);
      subtract(rest.of_leads, factor, sum.of_leads);
    }
    return rest;
  }

  const std::vector<model::Lead>& leads_;
  std::vector<std::pair<int, Sum>> basis_;  ///< Each with the electrode that later ones lack.
  std::set<int> redundant_;
};

/// The fewest leads that are all which use one electrode. Empty if they would be all leads.
std::vector<int> leads_of_one_electrode(const std::vector<model::Lead>& leads,
                                        const std::vector<int>& recorded) {
  std::map<int, std::vector<int>> users;
  for (const int lead : recorded) {
    for (const model::Lead::Part& part : leads[lead].parts) users[part.electrode].push_back(lead);
  }
  std::vector<int> fewest = recorded;
  for (const auto& [electrode, own] : users) {
    if (own.size() < fewest.size()) fewest = own;
  }
  return fewest.size() < recorded.size() ? fewest : std::vector<int>();
}

}  // namespace

std::optional<std::vector<int>> held_out_leads(const model::Beat& beat,
                                               const std::vector<model::Lead>& leads,
                                               const std::vector<int>& recorded) {
  std::vector<int> drawn;
  std::vector<int> fitted;
  for (const int lead : recorded)
    (is_row_held_out(beat, lead, leads.size()) ? drawn : fitted).push_back(lead);
  if (drawn.empty()) return std::nullopt;
  if (fitted.empty()) return std::vector<int>();

  std::vector<int> held;
  const Span of_undrawn(leads, fitted);
  for (const int lead : drawn) (of_undrawn.contains(lead) ? fitted : held).push_back(lead);
  if (held == drawn) return std::nullopt;

  const Span of_fitted(leads, fitted);
  std::ranges::sort(fitted, {}, [&](int lead) { return model::held_out_draw(beat, lead); });
  for (const int lead : fitted) {
    if (held.size() < drawn.size() && !of_fitted.is_redundant(lead)) held.push_back(lead);
  }
  if (held.empty()) held = leads_of_one_electrode(leads, recorded);
  std::ranges::sort(held);
  return held;
}

}  // namespace adhex::setup
