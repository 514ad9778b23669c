// A lab's day in simulated time, with fake drivers: it tests the scheduler's decisions, and
// leaves out what loading, messages and saves cost. ADHEX_LAB_MINUTES sets the day's length.
#include <gtest/gtest.h>

#include <cstdlib>

#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

constexpr int nodes = 32;
constexpr int threads = 4;
constexpr int users = 40;
constexpr int busy_users = 3;

double percentile(std::vector<double> values, double share) {
  std::ranges::sort(values);
  return values.at(static_cast<std::size_t>(share * static_cast<double>(values.size() - 1)));
}

class LabDay : public FakeCluster {
 public:
  LabDay() : FakeCluster({.nodes = nodes, .threads = threads, .memory = 14ULL << 30}) {
    stage.save_every = 5s;
  }

  void run(Duration length, const Callback& at_peak) {
    world.after(length / 2, at_peak);
    for (Duration time{}; time < length; time += 1s) {
      world.after(time + arrivals_.up_to(1s), [this] { arrive(); });
      world.after(time, [this] { sample(); });
    }
    world.run_for(length + 30s);
    for (const Sent& sent : sent_) wait(sent.id, 10h);
  }

  /// Seconds from the first try to submit until the driver started, for light users' jobs.
  std::vector<double> delays(bool small) {
    std::vector<double> delays;
    for (const Sent& sent : sent_) {
      const auto& starts = stage.starts[sent.id];
      if (sent.user < busy_users || sent.small != small || starts.empty()) continue;
      delays.push_back(seconds(starts.front().time - sent.time));
    }
    return delays;
  }

  double busy_while_work_waits() const { return busy_seconds_ / offered_seconds_; }

  std::string figures() {
    std::size_t epochs = 0;
    for (const auto& [id, starts] : stage.starts) epochs += starts.size();
    return fmt::format(
        "{} jobs in {} epochs; light users' small jobs start within {:.3f} s (99%) and {:.3f} s "
        "(all), their larger ones within {:.1f} s (50%) and {:.1f} s (99%); cores {:.1f}% busy "
        "while work waits",
        sent_.size(), epochs, percentile(delays(true), 0.99), percentile(delays(true), 1),
        percentile(delays(false), 0.5), percentile(delays(false), 0.99),
        100 * busy_while_work_waits());
  }

  void expect_every_job_released_in_order() {
    std::map<int, std::set<JobId>> expected;
    for (const Sent& sent : sent_) expected[sent.user].insert(sent.id);
    for (const auto& [user, ids] : expected) {
      const auto list = ask(name_of(user), jobs::ListResults{""}).jobs;
      EXPECT_TRUE(std::ranges::equal(list, ids, {}, &JobSummary::id)) << user;
    }
  }

 private:
  struct Sent {
    JobId id;
    int user;
    bool small;
    Duration time;
  };

  static User name_of(int user) { return {"user" + std::to_string(user)}; }

  /// One second's submissions. They ask for a little more than the cluster can do.
  void arrive() {
    const int light = arrivals_.between(busy_users, users - 1);
    const int busy = arrivals_.between(0, busy_users - 1);
    if (arrivals_.chance(0.6))
      offer(light, job_taking(0.1 + 2 * arrivals_.fraction(), {2, 2, arrivals_.between(1, 2)}));
    if (arrivals_.chance(0.05)) offer(light, job_taking(10 + 20 * arrivals_.fraction(), {4, 2, 2}));
    if (arrivals_.chance(0.002)) offer(light, as_fit(job_taking(2, {8, 4, 4}), 40));
    if (arrivals_.chance(0.002)) offer(busy, job_taking(40, {8, 8, 4}));
    if (arrivals_.chance(0.008)) {
      for (int job = 0; job < 25; ++job)
        offer(busy, job_taking(10 + 20 * arrivals_.fraction(), {4, 2, 2}));
    }
    if (arrivals_.chance(0.01)) {
      Job bad = job_taking(1, {1, 1, 1});
      bad.problem.model_version = "of no node";
      offer(light, bad);
    }
  }

  void offer(int user, const Job& job) {
    const bool small = placement::demand_of(job).core_seconds < 30;
    const jobs::Submit submit{std::to_string(world.random.next()), "", job};
    const bool regretted = arrivals_.chance(0.05);
    const Duration regret = arrivals_.up_to(20s);
    call(user, submit, [=, this, time = world.now()](const jobs::Submitted& submitted) {
      sent_.push_back({submitted.id, user, small, time});
      if (!regretted) return;
      world.after(regret, [this, user, id = submitted.id] {
        call(user, jobs::ChangeJob{id},
             [this](const JobSummary& job) { cancelled_.insert(job.id); });
      });
    });
  }

  template <class Call, class Done>
  void call(int user, const Call& request, const Done& done) {
    world.call(any_node(), Service::jobs, name_of(user), jobs::encode_request(request),
               [=, this](const sim::Answer& answer) {
                 const auto reply =
                     answer.reply ? jobs::read_reply<Call>(*answer.reply) : std::nullopt;
                 reply ? done(*reply) : call(user, request, done);
               });
  }

  void sample() {
    const bool work_waits = std::ranges::any_of(sent_, [this](const Sent& sent) {
      return !sent.small && stage.starts[sent.id].empty() && !cancelled_.contains(sent.id);
    });
    const double done = stage.core_seconds - std::exchange(core_seconds_, stage.core_seconds);
    if (!work_waits) return;
    busy_seconds_ += done;
    for (int node = 0; node < nodes; ++node) {
      offered_seconds_ += world.host(name(node)).alive() ? threads : 0;
    }
  }

  /// Apart from the world's, so that every scheduler meets the same day.
  sim::Random arrivals_{1};
  std::vector<Sent> sent_;
  std::set<JobId> cancelled_;
  double core_seconds_ = 0;
  double busy_seconds_ = 0;
  double offered_seconds_ = 0;
};

void check_day(const std::function<void(LabDay&)>& at_peak, double duty = 1) {
  const char* minutes = std::getenv("ADHEX_LAB_MINUTES");  // NOLINT(concurrency-mt-unsafe)
  LabDay day;
  day.stage.duty = duty;
  day.run(std::chrono::minutes(minutes == nullptr ? 10 : std::stoi(minutes)),
          [&] { at_peak(day); });
  fmt::print("{}\n", day.figures());
  EXPECT_LT(percentile(day.delays(true), 0.99), 2);
  // Large jobs have machines of their own, so none fills another's waits.
  EXPECT_GT(day.busy_while_work_waits(), duty < 1 ? 0.8 : 0.85);
  day.expect_every_job_released_in_order();
}

TEST(ALabsDay, StartsSmallJobsAtOnceAndKeepsTheCoresBusy) {
  check_day([](LabDay& /*day*/) {});
}

TEST(ALabsDay, DoesSoWithTheLeadersMachineLostAtThePeak) {
  check_day([](LabDay& day) { day.kill(day.view("n9").leader); });
}

TEST(ALabsDay, DoesSoThoughJobsWaitForGhostsAThirdOfTheTime) {
  check_day([](LabDay& /*day*/) {}, 0.67);
}

}  // namespace
}  // namespace adhex::node
