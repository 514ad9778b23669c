#include "membership/warm_links.hpp"

#include "protocol/crowd.hpp"
#include "protocol/ring.hpp"

namespace adhex::membership {
namespace {

/// The node itself, and those among which its saves' second copies take turns.
constexpr std::size_t warm_holders = 5;

}  // namespace

void WarmLinks::members_changed() {
  if (!crowd::is_large(tree_.state().nodes().size()) || std::exchange(has_begun_, true)) return;
  host_.after(Duration(host_.random() % crowd::warming_period.count()),
              lifetime_.bind([this] { renew(); }));
}

void WarmLinks::renew() {
  host_.after(crowd::warming_period, lifetime_.bind([this] { renew(); }));
  const control::ClusterState& state = tree_.state();
  if (state.find(host_.name()) == nullptr) return;
  host_.keep_link(state.leader().name, true);
  if (state.leader().name == host_.name()) {
    // The members open these, each at a moment of its own.
    for (const control::TreeNode& node : state.nodes()) host_.keep_link(node.member.name, false);
  }
  // While nodes are joining, the holders keep changing.
  const std::size_t size = state.nodes().size();
  if (std::exchange(last_size_, size) != size && size < expected_nodes_) return;
  PieceId own;
  own.item.job = 1;
  own.home = host_.name();
  const Ring ring(std::make_shared<const View>(state.view()));
  for (const Member* holder : ring.holders(own, warm_holders)) host_.keep_link(holder->name, true);
}

}  // namespace adhex::membership
