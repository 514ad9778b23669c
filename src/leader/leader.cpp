#include "leader/leader.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "leader/call_handler.hpp"
#include "leader/dead_nodes.hpp"
#include "leader/doubted_disks.hpp"
#include "leader/scheduler.hpp"
#include "placement/observed.hpp"
#include "placement/rebalancer.hpp"
#include "recovery/held_saves.hpp"
#include "recovery/standbys.hpp"

namespace adhex::leader {

namespace keys = control::keys;
using recovery::Epochs;

namespace {

constexpr std::size_t most_early = 4096;
/// By then its sender has repeated it, or has given up.
constexpr Duration early_lasts = 2s;

}  // namespace

class Leader::Parts {
 public:
  /// `job_table` is loaded, but for what `specs` has yet to read.
  Parts(const Context& context, const control::LeaderId& self, control::Recorder& recorder,
        control::Publisher& publisher, queues::JobTable& job_table, queues::SpecReader& specs)
      : host_(context.host),
        context_(context),
        recorder_(recorder),
        state_(context.tree.state()),
        founded_(context.records.line().life),
        publisher_(publisher),
        job_table_(job_table),
        members_(host_, recorder, publisher_, context.settings,
                 {std::bind_front(&Epochs::lose, &epochs_),
                  std::bind_front(&Epochs::welcome_back, &epochs_),
                  [this] {
                    copy_watch_.members_changed();
                    second_copies_.members_changed();
                    lost_results_.look_at_all_soon();
                    changed();
                  },
                  [this] { start_saving(); }}),
        copy_watch_(members_),
        detector_(host_, self.term, context.settings.silence, members_, publisher_,
                  [this] { return loads_of(job_table_.live(), members_); },
                  {[this] { scheduler_.reconsider(); },
                   std::bind_front(&recovery::Standbys::expect_loss, &standbys_),
                   std::bind_front(&Epochs::lose_link, &epochs_)}),
        second_copies_(host_, context.services, members_,
                       std::bind_front(&Epochs::show_if_copied, &epochs_)),
        epochs_(host_, recorder, publisher_, members_, second_copies_, detector_, job_table_,
                context.timelines, !context.settings.computes),
        held_saves_(host_, context.services, job_table_, epochs_),
        archiver_(archive_surroundings()),
        placer_(detector_,
                context.settings.computes ? placement::Spread::useful : placement::Spread::all),
        scheduler_(host_, context.settings, members_, detector_, job_table_, specs, epochs_,
                   placer_),
        rebalancer_(host_, members_, job_table_.live(),
                    {std::bind_front(&recovery::Standbys::expect_move, &standbys_),
                     std::bind_front(&Epochs::yield, &epochs_),
                     std::bind_front(&Epochs::move_now, &epochs_),
                     std::bind_front(&Epochs::force, &epochs_)},
                    placer_),
        standbys_(host_, members_, job_table_, placer_),
        named_inputs_(host_, context.records, recorder, job_table_),
        results_(host_, context.records, recorder),
        lost_results_(host_, results_, context.services, job_table_),
        dead_nodes_({host_, context.settings, context.records, context.services, members_,
                     copy_watch_, job_table_, results_}),
        status_builder_(host_, context.records, members_, copy_watch_, detector_, job_table_,
                        lost_results_),
        calls_({host_, context.settings, context.records, recorder, publisher_, context.services,
                context.tree.state(), members_, job_table_, epochs_, named_inputs_, status_builder_,
                results_, lost_results_, archiver_, specs, cluster_archive_}) {}

  /// The nodes are taken to be as recorded, until the tree or a driver says otherwise.
  void open(const std::vector<Record>& records, bool inherited, const NodeName& previous) {
    publisher_.set_life(life_of(records, inherited));
    for (const Record& record : records) {
      if (record.key.starts_with(keys::node)) members_.load(record);
    }
    second_copies_.members_changed();
    detector_.inherit(state_.silence());
    publisher_.open();
    const std::optional<Duration> heard = host_.last_heard(previous);
    const Duration silent = heard ? host_.now() - *heard : detector_.silence();
    detector_.suspect(previous, silent);
    // Jobs' times went on while nobody led. Drivers that are left will give them exactly.
    for (placement::LiveJob& live : job_table_.started()) {
      live.aged -= std::min(silent, detector_.silence());
      live.contact.heard = host_.now();
    }
    for (const auto& [id, live] : job_table_.live()) {
      if (!job_table_.unread().contains(id)) archiver_.adopt(id);
    }
    if (!context_.settings.archive.empty()) open_archive(records);
    lost_results_.look_at_all_soon();
    changed();
  }

  void receive(const NodeName& from, const control::Message& message) {
    std::visit(Overloaded{
                   [&](const control::Join& join) { admit(from, join); },
                   [&](const control::Suspects& suspects) {
                     for (const auto& [node, silent] : suspects.silent)
                       detector_.suspect(node, silent);
                     for (const Trouble::Silence& silence : suspects.in_jobs)
                       detector_.examine(silence);
                   },
                   [&](const control::Namesake& other) {
                     if (members_.answers(host_.name()))
                       members_.note_twin(host_.name(), other.address);
                   },
                   [&](const control::Probe& probe) {
                     if (from == without_twin_mark(from)) detector_.receive(probe);
                   },
                   [&](const control::Report& report) {
                     if (members_.find(from) == nullptr) return;
                     archiver_.before_report(report);
                     epochs_.receive(from, report);
                     archiver_.after_report(report.job);
                   },
                   [&](const control::ArchiveReply& reply) { archiver_.receive(from, reply); },
                   [&](const control::HealthReport& report) { detector_.receive(from, report); },
                   [&](const control::SpeedReport& report) { detector_.receive(report); },
                   [&](const control::CopyReport& report) {
                     copy_watch_.receive(report);
                     if (second_copies_.receive(report)) lost_results_.look_at_all_soon();
                   },
                   [&](const control::Call& call) { calls_.receive(from, call); },
                   [&](const control::Review& review) { answer(review); },
                   [](const auto& /*other*/) {},
               },
               message);
  }

  /// For a job that was read after open().
  void adopt(JobId id) {
    if (job_table_.live().contains(id)) archiver_.adopt(id);
    changed();
  }

  void changed() {
    scheduler_.reconsider();
    calls_.wake();
  }

 private:
  archive::Surroundings archive_surroundings() {
    return {host_, members_, job_table_, epochs_, context_.services, [this] { changed(); }};
  }

  void open_archive(const std::vector<Record>& records) {
    archive::ClusterArchive& archive = cluster_archive_.emplace(
        archive::ClusterContext{archive_surroundings(), context_.settings.archive, recorder_,
                                publisher_, results_, archiver_.dispatch()},
        detector_.stamp().term);
    for (const Record& record : records) {
      if (record.key.starts_with(keys::removal)) archive.load(record);
    }
    lost_results_.recall_by([&archive](JobId id, const std::function<void(bool)>& done) {
      archive.recall(id, [done](const std::optional<ArchiveError>& error) { done(!error); });
    });
  }

  /// The first leader records it, and draws it if the records came without one.
  ClusterLife life_of(const std::vector<Record>& records, bool inherited) {
    const auto found = std::ranges::find(records, keys::life, &Record::key);
    if (found != records.end()) return control::from_record<ClusterLife>(*found);
    const ClusterLife life =
        founded_.id != 0 ? founded_ : ClusterLife{host_.random() | 1, inherited};
    recorder_.change({{control::to_record(keys::life, life)}});
    return life;
  }

  /// An epoch that began on one machine saves only to give way to another.
  void start_saving() {
    for (auto& [id, live] : job_table_.live()) {
      if (live.can_be_forced() && !live.move.is_ordered() && live.job.resources.save_every != 0)
        epochs_.start_saving(live);
    }
  }

  void admit(const NodeName& from, const control::Join& join) {
    const NodeName name = without_twin_mark(from);
    if (members_.is_twin(name, join.offer)) {
      members_.note_twin(name, join.offer.address);
      return detector_.suspect(name, {});  // It may have moved.
    }
    host_.learn_address(from, join.offer.address);
    if (join.life != 0 && join.life != state_.life().id) {
      send(host_, from, state_.since(0, 0));
    } else if (detector_.is_fresh(join.stamp)) {
      const membership::MemberEntry* known = members_.find(name);
      const bool crash_is_news = known != nullptr && known->record.offer.crash != join.offer.crash;
      members_.admit(name, join.offer);
      if (crash_is_news && join.offer.crash) epochs_.note_crash(name, join.offer.crash->job);
    } else {
      members_.note_challenge(name);
      send(host_, from, control::Challenge{detector_.stamp(), control::padding()});
    }
  }

  void answer(control::Review review) {
    store::Holdings& garbage = review.holdings;
    for (const ItemId& item : garbage.items) {
      if (!job_table_.kept().contains(item.job)) job_table_.forgotten().notice(item.job);
    }
    if (job_table_.forgotten().may_name_inputs()) garbage.inputs.clear();
    garbage.items = job_table_.garbage_among(std::move(garbage.items));
    std::erase_if(garbage.inputs,
                  [&](const Hash& input) { return !named_inputs_.is_unnamed(input); });
    review.answered = true;
    const bool harmless = garbage.empty();
    const auto reply = [this, review = std::move(review)] {
      send(host_, review.path.back(), review);
    };
    harmless ? reply() : recorder_.then(reply);
  }

  Host& host_;
  Context context_;
  control::Recorder& recorder_;
  const control::ClusterState& state_;
  ClusterLife founded_;
  control::Publisher& publisher_;
  queues::JobTable& job_table_;
  membership::MemberTable members_;
  membership::CopyWatch copy_watch_;
  membership::FailureDetector detector_;
  recovery::SecondCopies second_copies_;
  Epochs epochs_;
  recovery::HeldSaves held_saves_;
  archive::Archiver archiver_;
  placement::Placer placer_;
  Scheduler scheduler_;
  placement::Rebalancer rebalancer_;
  recovery::Standbys standbys_;
  queues::NamedInputs named_inputs_;
  queues::ResultReader results_;
  queues::LostResults lost_results_;
  DeadNodes dead_nodes_;
  DoubtedDisks doubted_disks_{dead_nodes_.parts()};
  StatusBuilder status_builder_;
  std::optional<archive::ClusterArchive> cluster_archive_;
  CallHandler calls_;
};

Leader::Leader(Context context, const control::LeaderId& self, NodeName previous,
               std::function<void(const std::optional<std::string>&)> ended)
    : context_(context),
      self_(self),
      previous_(std::move(previous)),
      ended_(std::move(ended)),
      recorder_(context_.host, context_.records, self, context_.settings.silence,
                [this] { ended_({}); }),
      publisher_(
          context_.host, recorder_,
          {self, 0, 0, context_.settings.single_machine, context_.settings.silence},
          [this](const control::StateUpdate& news) { context_.tree.receive(self_.name, news); }),
      job_table_(context_.host, recorder_, publisher_,
                 [this] {
                   if (parts_) parts_->changed();
                 }),
      specs_(context_.host, context_.records, job_table_,
             {[this] { adopt_jobs(); }, std::bind_front(&Leader::adopt, this),
              std::bind_front(&Leader::end_if_still_leading, this)}),
      opening_(context_.host) {
  load();
}

Leader::~Leader() = default;

/// Only specs and results have parts outside of keys::state.
void Leader::load() {
  auto loaded = [this](std::optional<std::vector<Record>> found) {
    found ? read(std::move(*found)) : context_.host.after(50ms, lifetime_.bind([this] { load(); }));
  };
  const std::string specs = std::string(keys::spec).substr(std::string_view(keys::state).size());
  context_.records.load_all_but(keys::state, specs, lifetime_.bind(std::move(loaded)));
}

/// Nothing is changed until these records and the begun jobs' specs have been read.
void Leader::read(std::vector<Record> records) {
  record_count_ = records.size();
  for (control::Parted& parted : control::group_parts(std::move(records))) {
    open_by([this, parted = std::move(parted)] {
      const Record record = control::join_parts(parted);
      if (record.key.starts_with(keys::parts)) return recorder_.load(record);
      if (record.key.starts_with(keys::node)) {
        control::from_record<control::NodeRecord>(record);
      } else if (record.key == keys::life) {
        control::from_record<ClusterLife>(record);
      } else if (record.key.starts_with(keys::removal)) {
        control::from_record<Bytes>(record);
      } else {
        return job_table_.load(record);
      }
      cluster_records_.push_back(record);
    });
  }
  open_by([this] { specs_.start(); });
}

void Leader::adopt_jobs() {
  for (const auto& [id, live] : job_table_.live()) {
    open_by([this, id = id] {
      job_table_.note_setback(id);
      if (!job_table_.unread().contains(id))
        job_table_.adopt(id, !context_.settings.archive.empty());
    });
  }
  open_by([this] { start_serving(); });
}

void Leader::adopt(JobId id) {
  if (!parts_) return;  // adopt_jobs() is still to come.
  job_table_.adopt(id, !context_.settings.archive.empty());
  parts_->adopt(id);
}

void Leader::end_for(const std::string& obstacle) {
  opening_.clear();
  recorder_.forget();
  parts_.reset();
  ended_(obstacle);
}

/// A spec may also be missing because a later leader has ended its job.
void Leader::end_if_still_leading(const std::string& obstacle) {
  recorder_.then_in_any_zone([=, this] { opening_.add([=, this] { end_for(obstacle); }); });
}

void Leader::open_by(Callback step) {
  opening_.add([this, step = std::move(step)] {
    try {
      step();
    } catch (const Failure& failure) {
      end_for(failure.what());
    }
  });
}

void Leader::start_serving() {
  ADHEX_CHECK(!parts_);
  recorder_.finish_loading();
  job_table_.finish_loading();
  parts_ = std::make_unique<Parts>(context_, self_, recorder_, publisher_, job_table_, specs_);
  parts_->open(cluster_records_, record_count_ > 0, previous_);
  spdlog::info("{} leads in term {}, with {} records", self_.name, self_.term, record_count_);
  specs_.read_the_rest();
  for (Early& early : std::exchange(early_, {})) {
    opening_.add([this, early = std::move(early)] {
      try {
        if (context_.host.now() - early.came < early_lasts) receive(early.from, early.message);
      } catch (const Failure& failure) {
        spdlog::warn("dropped a message from {}: {}", early.from, failure.what());
      }
    });
  }
}

/// What comes shortly before the records are loaded is kept, so that nobody has to wait for a
/// repeat.
void Leader::receive(const NodeName& from, const control::Message& message) {
  if (parts_) return parts_->receive(from, message);
  if (early_.size() == most_early) early_.pop_front();
  early_.push_back({context_.host.now(), from, message});
}

}  // namespace adhex::leader
