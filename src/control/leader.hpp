// One term of leading: it loads the records, adopts the jobs that are running, and then answers
// nodes and clients until it is deposed.
#pragma once

#include <functional>
#include <memory>

#include "control/node_settings.hpp"
#include "control/recorder.hpp"
#include "control/relay.hpp"
#include "control/workshop.hpp"

namespace adhex::control {

class Leader {
 public:
  struct Surroundings {
    Host& host;
    const NodeSettings& settings;
    Records& records;
    Workshop& workshop;
    Relay& relay;
  };
  /// `previous` led before, and fell silent. Once `ended` has run, destroy the leader in a later
  /// event. It gets the reason if the records can't be read.
  Leader(Surroundings surroundings, const LeaderId& self, NodeName previous,
         std::function<void(const std::string& obstacle)> ended);
  ~Leader();

  std::uint64_t term() const { return self_.term; }
  bool serves() const { return office_ != nullptr; }
  /// Ignores what is not meant for a leader.
  void receive(const NodeName& from, const Message& message);

 private:
  class Office;
  void load();
  void take_office(const std::vector<Record>& records);

  Surroundings the_;
  LeaderId self_;
  NodeName previous_;
  std::function<void(const std::string&)> ended_;
  Recorder recorder_;
  std::unique_ptr<Office> office_;
  std::vector<std::pair<NodeName, Message>> early_;
  Lifetime lifetime_;
};

}  // namespace adhex::control
