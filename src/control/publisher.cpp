#include "control/publisher.hpp"

#include <algorithm>
#include <utility>

namespace adhex::control {

Publisher::Publisher(Host& host, Recorder& recorder, StateUpdate head,
                     std::function<void(const StateUpdate&)> publish)
    : recorder_(recorder),
      head_(std::move(head)),
      publish_(std::move(publish)),
      trigger_(host, [this] { flush(); }) {}

void Publisher::open() {
  recorder_.then_in_any_zone([this] {
    ADHEX_CHECK(!is_open_ && head_.version == 0);  // The first update must have all members.
    is_open_ = true;
    flush_soon();
  });
}

void Publisher::tell(const TreeNode& tree_node) {
  slots_ = std::max(slots_, tree_node.slot + 1);
  recorder_.then_in_any_zone([this, tree_node] {
    nodes_[tree_node.slot] = tree_node;
    flush_soon();
  });
}

void Publisher::tell(const JobNotice& notice) {
  recorder_.then([this, notice] {
    notices_[notice.job] = notice;
    flush_soon();
  });
}

void Publisher::set_life(const ClusterLife& life) {
  life_ = life;
  recorder_.then_in_any_zone([this, life] { head_.life = life; });
}

void Publisher::set_silence(Duration silence) {
  recorder_.then_in_any_zone([this, silence] {
    head_.silence = silence;
    flush_soon();
  });
}

/// An update costs every member a message, so a large cluster gets fewer, with more in each.
void Publisher::flush_soon() {
  changed_ = true;
  trigger_.pull(slots_ * 200us);
}

void Publisher::flush() {
  if (!is_open_ || !std::exchange(changed_, false)) return;
  head_.since = head_.version++;
  StateUpdate update = head_;
  for (auto& [slot, tree_node] : std::exchange(nodes_, {})) {
    tree_node.version = head_.version;
    update.nodes.push_back(std::move(tree_node));
  }
  for (auto& [job, notice] : std::exchange(notices_, {})) {
    notice.version = head_.version;
    update.notices.push_back(std::move(notice));
  }
  publish_(update);
  if (update.since == 0) recorder_.note_first_view();
}

}  // namespace adhex::control
