#include "etcd/relays.hpp"

#include "protocol/crowd.hpp"

namespace adhex::etcd {
namespace {

constexpr Duration relay_period = std::chrono::seconds(1);

/// A relay that follows other records has none to give.
std::optional<std::string> word_of(const NodeName& relay, const Reports& reports) {
  const auto found = reports.find(relay);
  if (found == reports.end() || found->second.state == Report::State::apart) return std::nullopt;
  return found->second.warning;
}

}  // namespace

Relays::Relays(Host& host, const std::vector<NodeName>& listed)
    : host_(host), nodes_(listed.size()), relays_(crowd::relays_of(host.name(), listed)) {
  put_off_keepers();
}

void Relays::put_off_keepers() {
  keepers_due_ = host_.now() + crowd::draw_long_pause(host_, nodes_);
}

bool Relays::stand_in(const Reports& reports, std::set<NodeName>& asked) {
  if (relays_.empty()) return false;
  const bool usual_is_well = word_of(relays_.front(), reports) == "";
  if (usual_is_well) well_at_ = host_.now();
  if (!usual_is_well || host_.now() - asked_at_ >= relay_period) {
    asked_at_ = host_.now();
    asked.insert(relays_.front());
  }
  if (host_.now() - well_at_ > crowd::time_for_calls(nodes_)) asked.insert(relays_.back());
  const bool are_due = host_.now() >= keepers_due_;
  const bool is_well = warning(reports) == "";
  if (are_due || is_well) put_off_keepers();
  return is_well || !are_due;
}

std::optional<std::string> Relays::warning(const Reports& reports) const {
  std::optional<std::string> warning;
  for (const NodeName& relay : relays_) {
    if (const auto word = word_of(relay, reports); word && warning != "") warning = word;
  }
  return warning;
}

}  // namespace adhex::etcd
