// Turns the leader's recorded changes into bulletins, which its own node's relay spreads.
#pragma once

#include <functional>
#include <map>

#include "control/recorder.hpp"

namespace adhex::control {

class Publisher {
 public:
  /// `head` has the leader and the cluster's settings.
  Publisher(Host& host, Recorder& recorder, Bulletin head,
            std::function<void(const Bulletin&)> publish);

  /// Each is published once all changes so far are recorded.
  void tell(const Seat& seat);
  void tell(const Word& word);
  void set_life(const ClusterLife& life);
  void set_silence(Duration silence);
  /// Asking for two copies is always safe, so this does not wait for the records.
  void set_several_machines() { head_.single_machine = false; }
  /// Publishes now what has been recorded, for a message that must not overtake it.
  void flush();

 private:
  void flush_soon();

  Recorder& recorder_;
  Bulletin head_;
  std::function<void(const Bulletin&)> publish_;
  std::map<NodeName, Seat> seats_;
  std::map<JobId, Word> words_;
  bool changed_ = false;
  std::uint32_t members_ = 0;
  Trigger trigger_;
};

}  // namespace adhex::control
