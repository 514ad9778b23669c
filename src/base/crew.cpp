#include "base/crew.hpp"

#include <xmmintrin.h>

#include <algorithm>
#include <utility>

#include "base/polling.hpp"

namespace adhex {
namespace {

/// What a thread knows of its own work.
struct Member {
  Crew* crew = nullptr;
  Crew::Patron patron;
  Crew::Clock::duration borrowed{};
  int last_desk = 0;  ///< Its cache has that one.
  bool is_in_stage = false;
};
thread_local Member own;

/// A follower waits this long for its leader's next step, since moving it to another core would
/// cost more.
constexpr std::chrono::microseconds short_wait(40);

bool soon(const auto& happens) {
  if (happens()) return true;
  const auto end = Crew::Clock::now() + short_wait;
  while (!happens()) {
    if (Crew::Clock::now() >= end) return false;
    _mm_pause();
  }
  return true;
}

}  // namespace

void share_parts(int parts, const std::function<void(int part)>& work) {
  if (parts == 1) return work(0);
  const std::vector<Pipeline::Stage, Recycling<Pipeline::Stage>> stages(parts);
  Crew::run(
      stages, [&](int stage, int /*step*/) { work(stage); }, false);
}

void share_stages(std::span<const Pipeline::Stage> stages, const Pipeline::Work& work) {
  Crew::run(stages, work, !own.is_in_stage);
}

// A stage may have a pipeline of its own.
Crew::Crew(int threads) : desks_(2 * static_cast<std::size_t>(threads)), notices_(desks_.size()) {}

void Crew::join(Crew* crew) { own = {.crew = crew}; }

void Crew::work_for(const Patron& patron) { own.patron = patron; }

const Crew::Patron& Crew::patron() { return own.patron; }

int Crew::runners() { return own.crew == nullptr ? 1 : own.crew->count_runners(); }

int Crew::deserved() { return own.crew == nullptr ? 1 : own.crew->count_deserved(); }

Crew::Clock::duration Crew::borrowed() { return own.borrowed; }

void Crew::run(std::span<const Pipeline::Stage> stages, const Pipeline::Work& work,
               bool helps_others) {
  const std::optional<int> number =
      stages.size() > 1 && runners() > 1 ? own.crew->take_desk() : std::nullopt;
  if (!number) {
    for (int stage = 0; stage < std::ssize(stages); ++stage) {
      for (int step = 0; step < stages[stage].steps; ++step) work(stage, step);
    }
    return _mm_sfence();
  }
  Pipeline pipeline(stages);
  const auto start = Clock::now();
  const Clock::duration borrowed_before = own.borrowed;
  Desk& desk = own.crew->desks_[*number];
  std::unique_lock lock(desk.mutex, std::defer_lock);
  lock_by_polling(lock);
  desk.pipeline = &pipeline;
  desk.work = &work;
  desk.patron = own.patron;
  desk.worked = {};
  desk.is_given_up = desk.has_ended = false;
  own.crew->notices_[*number].job = static_cast<std::uint32_t>(own.patron.job);
  own.crew->see_through(*number, lock, helps_others);
  own.borrowed = borrowed_before + desk.worked - (Clock::now() - start);
  lock.unlock();
  desk.is_taken = false;
  if (pipeline.failure()) std::rethrow_exception(pipeline.failure());
}

std::optional<int> Crew::take_desk() {
  for (std::size_t i = 0; i < desks_.size(); ++i) {
    const auto number = static_cast<int>((own.last_desk + i) % desks_.size());
    std::atomic<bool>& is_taken = desks_[number].is_taken;
    if (!is_taken && !is_taken.exchange(true)) return own.last_desk = number;
  }
  return std::nullopt;
}

/// It helps only its own job, whose task would also be blamed for another's endless stage.
void Crew::see_through(int desk, std::unique_lock<std::mutex>& lock, bool helps_others) {
  Desk& mine = desks_[desk];
  const Patron patron = own.patron;
  const auto has_stage = [&] { return mine.pipeline->survey().ready > 0; };
  while (!mine.has_ended) {
    if (has_stage()) {
      run_stage(desk, lock, nullptr);
      continue;
    }
    lock.unlock();
    std::optional<int> other;
    const bool has_found = poll_until([&] {
      if (mine.has_ended || notices_[desk].need > 0) return true;
      if (helps_others) other = neediest(&patron);
      return other.has_value();
    });
    if (other) {
      std::unique_lock others = try_to_take(*other);
      if (others && desks_[*other].patron.job == patron.job)
        run_stage(*other, others, &mine.has_ended);
    }
    lock_by_polling(lock);
    if (!has_found) mine.changed.wait(lock, [&] { return mine.has_ended || has_stage(); });
  }
}

std::optional<int> Crew::neediest(const Patron* of_job) const {
  std::optional<int> best;
  float most = 0;
  for (int desk = 0; desk < std::ssize(notices_); ++desk) {
    const float need = notices_[desk].need.load(std::memory_order_relaxed);
    if (need <= most) continue;
    if (of_job != nullptr && notices_[desk].job != static_cast<std::uint32_t>(of_job->job))
      continue;
    best = desk;
    most = need;
  }
  return best;
}

/// The desk's lock, if it still has a stage that is ready.
std::unique_lock<std::mutex> Crew::try_to_take(int desk) {
  std::unique_lock lock(desks_[desk].mutex, std::defer_lock);
  const auto is_needed = [&] { return notices_[desk].need > 0; };
  poll_until([&] { return !is_needed() || lock.try_lock(); });
  if (lock && !is_needed()) lock.unlock();
  return lock;
}

void Crew::help(const std::function<void(const Patron&)>& begins) {
  const std::optional<int> desk = neediest(nullptr);
  if (!desk) return;
  std::unique_lock lock = try_to_take(*desk);
  if (!lock) return;
  begins(desks_[*desk].patron);
  run_stage(*desk, lock, nullptr);
}

void Crew::give_up(std::uint64_t job) {
  for (std::size_t desk = 0; desk < desks_.size(); ++desk) {
    const std::lock_guard lock(desks_[desk].mutex);
    if (desks_[desk].patron.job != job) continue;
    desks_[desk].is_given_up = true;
    notices_[desk].need = 0;
  }
}

/// Tells the other threads how the desk's pipeline stands. Returns how many stages are ready.
int Crew::post(int desk) {
  constexpr double least_share = 1e-6;
  Desk& shared = desks_[desk];
  const auto [ready, running, share_left] = shared.pipeline->survey();
  const double left = std::max(shared.patron.share, least_share) * share_left;
  const auto need =
      static_cast<float>(ready == 0 || shared.is_given_up ? 0 : left / (running + .5));
  if (notices_[desk].need != need) notices_[desk].need = need;
  if (ready == 0 && running == 0) shared.has_ended = true;
  if (ready > 0 || shared.has_ended) shared.changed.notify_one();
  return ready;
}

void Crew::run_steps(int desk, int stage, const std::atomic<bool>* leaves) {
  Desk& shared = desks_[desk];
  Pipeline& pipeline = *shared.pipeline;
  do {
    (*shared.work)(stage, pipeline.next_step(stage));
    if (!pipeline.end_step(stage)) continue;
    std::unique_lock lock(shared.mutex, std::defer_lock);
    lock_by_polling(lock);
    const int ready = post(desk);
    lock.unlock();
    call(ready);
  } while (!pipeline.has_ended(stage) && (leaves == nullptr || !*leaves) &&
           soon([&] { return pipeline.is_clear(stage); }));
}

/// It begins and ends with the lock, and puts the stage down once `leaves` is set.
void Crew::run_stage(int desk, std::unique_lock<std::mutex>& lock,
                     const std::atomic<bool>* leaves) {
  Desk& shared = desks_[desk];
  const int stage = shared.pipeline->take();
  const int ready = post(desk);
  const Patron patron = std::exchange(own.patron, shared.patron);
  const bool was_in_stage = std::exchange(own.is_in_stage, true);
  lock.unlock();
  call(ready);
  const auto start = Clock::now() + own.borrowed;
  std::exception_ptr failure;
  try {
    run_steps(desk, stage, leaves);
  } catch (...) {
    failure = std::current_exception();
  }
  _mm_sfence();
  const Clock::duration worked = Clock::now() + own.borrowed - start;
  own.patron = patron;
  own.is_in_stage = was_in_stage;
  lock_by_polling(lock);
  shared.worked += worked;
  shared.pipeline->put_down(stage, failure);
  post(desk);
}

}  // namespace adhex
