#include "driver/drivers.hpp"

#include <map>

#include "driver/driver.hpp"

namespace adhex::driver {

class Drivers::Jobs {
 public:
  Jobs(Host& host, Leadership& leadership) : host(host), leadership(leadership) {
    host.listen(Channel::driver, lifetime.bind([this](const NodeName& from, const Bytes& bytes) {
      WorkMessage message = decode_work(bytes);
      auto* report = std::get_if<Report>(&message);
      Driver* driver = report == nullptr ? nullptr : find(report->job);
      if (driver != nullptr && driver->epoch() == report->epoch) {
        driver->hear(from, std::move(*report));
      }
    }));
  }

  Driver* find(JobId job) {
    const auto found = drivers.find(job);
    return found == drivers.end() ? nullptr : found->second.get();
  }

  Host& host;
  Leadership& leadership;
  std::map<JobId, std::unique_ptr<Driver>> drivers;
  Lifetime lifetime;
};

Drivers::Drivers(Host& host, Leadership& leadership)
    : jobs_(std::make_unique<Jobs>(host, leadership)) {}

Drivers::~Drivers() = default;

void Drivers::start(const Assignment& assignment) {
  auto& driver = jobs_->drivers[assignment.id];
  if (driver && driver->epoch() >= assignment.epoch) return;
  Assignment own = assignment;
  // The assignment may overtake the word that the last epoch has ended.
  if (driver && driver->epoch() + 1 == own.epoch) own.timeline = driver->close_timeline();
  driver = std::make_unique<Driver>(jobs_->host, jobs_->leadership, std::move(own));
}

void Drivers::end(JobId job) {
  if (Driver* driver = jobs_->find(job)) driver->leave();
  jobs_->drivers.erase(job);
}

void Drivers::stop_fit(JobId job) {
  if (Driver* driver = jobs_->find(job)) driver->stop_fit();
}

void Drivers::rewrite_maps(JobId job) {
  if (Driver* driver = jobs_->find(job)) driver->rewrite_maps();
}

void Drivers::start_saving(JobId job) {
  if (Driver* driver = jobs_->find(job)) driver->start_saving();
}

void Drivers::allow_steps(JobId job) {
  if (Driver* driver = jobs_->find(job)) driver->allow_steps();
}

void Drivers::yield(JobId job, const std::string& cause, std::optional<Duration> within) {
  if (Driver* driver = jobs_->find(job)) driver->yield(cause, within);
}

std::vector<RunningJob> Drivers::running() const {
  std::vector<RunningJob> running;
  for (const auto& [job, driver] : jobs_->drivers) {
    running.push_back({job, driver->epoch(), driver->standing(), driver->job_seconds()});
  }
  return running;
}

}  // namespace adhex::driver
