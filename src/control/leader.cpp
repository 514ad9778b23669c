#include "control/leader.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "control/desk.hpp"
#include "control/diagnosis.hpp"
#include "control/mover.hpp"
#include "control/scheduler.hpp"

namespace adhex::control {

class Leader::Office {
 public:
  Office(const Surroundings& the, const LeaderId& self, Recorder& recorder)
      : host_(the.host),
        recorder_(recorder),
        board_(the.relay.board()),
        founded_(the.records.life()),
        publisher_(
            host_, recorder, {self, 0, 0, the.settings.single_machine, the.settings.silence},
            [&relay = the.relay, self](const Bulletin& news) { relay.receive(self.name, news); }),
        roster_(host_, recorder, publisher_, the.settings.single_machine,
                {std::bind_front(&Epochs::lose, &epochs_),
                 std::bind_front(&Epochs::welcome_back, &epochs_),
                 [this] {
                   inventory_.look_at_all_soon();
                   changed();
                 },
                 [this] { start_saving(); }}),
        watch_(host_, self.term, the.settings.silence, roster_, publisher_,
               [this] { scheduler_.reconsider(); }),
        book_(host_, recorder, publisher_, [this] { changed(); }),
        epochs_(host_, recorder, publisher_, roster_, watch_, book_),
        siting_(watch_, the.settings.computes ? Spread::useful : Spread::all),
        scheduler_(host_, the.settings, roster_, watch_, book_, epochs_, siting_),
        mover_(host_, roster_, book_, epochs_, siting_),
        diagnosis_(host_, roster_, book_),
        census_(host_, the.records, recorder, book_),
        inventory_(host_, the.records, the.workshop, book_),
        overview_(host_, the.settings, the.records, roster_, watch_, book_, inventory_),
        desk_({host_, the.settings, the.records, recorder, publisher_, the.workshop,
               the.relay.board(), roster_, book_, epochs_, census_, overview_, inventory_}) {}

  /// The nodes are taken to be as recorded, until the tree or a driver says otherwise.
  void open(const std::vector<Record>& records, const NodeName& previous) {
    publisher_.set_life(life_of(records));
    for (const Record& record : records) {
      record.key.starts_with(keys::node) ? roster_.load(record) : book_.load(record);
    }
    for (const Record& record : records) {
      if (record.key.starts_with(setback_prefix)) book_.skip_forgotten(record);
    }
    publisher_.set_silence(watch_.silence());
    watch_.doubt(previous, watch_.silence());
    inventory_.look_at_all_soon();
    changed();
  }

  void receive(const NodeName& from, const Message& message) {
    std::visit(Overloaded{
                   [&](const Join& join) { admit(from, join); },
                   [&](const Suspects& suspects) {
                     for (const auto& [node, silent] : suspects.silent) watch_.doubt(node, silent);
                   },
                   [&](const Probe& probe) { watch_.receive(probe); },
                   [&](const Report& report) {
                     if (roster_.find(from) != nullptr) epochs_.receive(from, report);
                   },
                   [&](const Complaint& complaint) { diagnosis_.receive(from, complaint); },
                   [&](const Call& call) { desk_.receive(from, call); },
                   [&](const Review& review) { answer(review); },
                   [](const auto& /*other*/) {},
               },
               message);
  }

 private:
  /// The first leader records it, and draws it if the records came without one.
  ClusterLife life_of(const std::vector<Record>& records) {
    const auto found = std::ranges::find(records, keys::life, &Record::key);
    if (found != records.end()) return from_record<ClusterLife>(*found);
    const ClusterLife life =
        founded_.id != 0 ? founded_ : ClusterLife{host_.random() | 1, !records.empty()};
    recorder_.change({{to_record(keys::life, life)}});
    return life;
  }

  void changed() {
    scheduler_.reconsider();
    desk_.wake();
  }

  /// An epoch that began on one machine saves nothing. A fit loses at most an iteration by
  /// beginning another; any other job would lose all its work, so it runs on.
  void start_saving() {
    for (auto& [id, live] : book_.live()) {
      if (live.job.kind == JobKind::fit && live.can_yield()) {
        epochs_.yield(live, "a second machine has joined, so it can save");
      }
    }
  }

  void admit(const NodeName& from, const Join& join) {
    host_.learn_address(from, join.offer.address);
    if (join.life != 0 && join.life != board_.life().id) {
      send(host_, from, board_.since(0, 0));
    } else if (watch_.is_fresh(join.stamp)) {
      roster_.admit(from, join.offer);
    } else {
      send(host_, from, Challenge{watch_.stamp()});
    }
  }

  void answer(Review review) {
    store::Holdings& garbage = review.holdings;
    for (const ItemId& item : garbage.items) book_.forgotten().notice(item.job);
    if (book_.forgotten().may_name_inputs()) garbage.inputs.clear();
    std::erase_if(garbage.items,
                  [&](const ItemId& item) { return !is_garbage(book_.word(item.job), item); });
    std::erase_if(garbage.inputs, [&](const Hash& input) { return !census_.is_unnamed(input); });
    review.answered = true;
    const bool harmless = garbage.empty();
    const auto reply = [this, review = std::move(review)] {
      send(host_, review.path.back(), review);
    };
    harmless ? reply() : recorder_.then(reply);
  }

  Host& host_;
  Recorder& recorder_;
  const Board& board_;
  ClusterLife founded_;
  Publisher publisher_;
  Roster roster_;
  Watch watch_;
  JobBook book_;
  Epochs epochs_;
  Siting siting_;
  Scheduler scheduler_;
  Mover mover_;
  Diagnosis diagnosis_;
  Census census_;
  Inventory inventory_;
  Overview overview_;
  Desk desk_;
};

Leader::Leader(Surroundings surroundings, const LeaderId& self, NodeName previous,
               std::function<void(const std::string&)> ended)
    : the_(surroundings),
      self_(self),
      previous_(std::move(previous)),
      ended_(std::move(ended)),
      recorder_(the_.host, the_.records, self, the_.settings.silence, [this] { ended_({}); }) {
  load();
}

Leader::~Leader() = default;

void Leader::load() {
  the_.records.load(keys::state, lifetime_.bind([this](std::optional<std::vector<Record>> found) {
    found ? take_office(*found) : the_.host.after(50ms, lifetime_.bind([this] { load(); }));
  }));
}

void Leader::take_office(const std::vector<Record>& records) {
  office_ = std::make_unique<Office>(the_, self_, recorder_);
  try {
    office_->open(records, previous_);
  } catch (const Failure& failure) {
    recorder_.forget();
    office_.reset();
    ended_(failure.what());
    return;
  }
  spdlog::info("{} leads in term {}, with {} records", self_.name, self_.term, records.size());
  for (const auto& [from, message] : std::exchange(early_, {})) {
    try {
      receive(from, message);
    } catch (const Failure& failure) {
      spdlog::warn("dropped a message from {}: {}", from, failure.what());
    }
  }
}

/// What comes before the records are loaded is kept, so that nobody has to wait for a repeat.
void Leader::receive(const NodeName& from, const Message& message) {
  constexpr std::size_t most_early = 4096;
  if (office_) {
    office_->receive(from, message);
  } else if (early_.size() < most_early) {
    early_.emplace_back(from, message);
  }
}

}  // namespace adhex::control
