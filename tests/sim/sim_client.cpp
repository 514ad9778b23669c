#include "sim/sim_client.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace adhex::sim {

using namespace std::chrono_literals;

void SimClient::repeat(Service service, const Bytes& request,
                       const std::function<bool(const Bytes&)>& take, const Callback& rejected) {
  const auto answered = [=, this](const Answer& answer) {
    try {
      if (answer.failure) throw Failure(*answer.failure);
      if (answer.reply && take(*answer.reply)) return;
      world().after(world().random.up_to(200ms),
                    [=, this] { repeat(service, request, take, rejected); });
    } catch (const Failure& failure) {
      if (rejected) return rejected();
      audit_.expect(false, "{}'s call was rejected: {}", user_.name, failure.what());
    }
  };
  // An impatient user repeats calls that are still being served.
  const Duration timeout = world().random.chance(0.1) ? world().random.up_to(5ms) : 3s;
  world().call(cluster_.any_node().name(), service, user_, request, answered, timeout);
}

void SimClient::follow(const std::string& queue, JobId after) {
  const jobs::ListResults call{queue.empty() ? std::nullopt : std::optional(queue), after, 2s};
  ask(call, [=, this](const jobs::Released& released) {
    audit_.saw_released(queue, after, released.jobs);
    follow(queue, released.jobs.empty() ? after : released.jobs.back().id);
  });
}

void Errand::start() {
  client_.ask(submit_, [this](const jobs::Submitted& submitted) {
    if (submitted.id == 0) return upload(submitted.missing);
    spdlog::debug("{} is job {}", submit_.token, submitted.id);
    id_ = submitted.id;
    client_.audit().saw_submitted(submit_.token, id_);
    watch();
  });
}

void Errand::upload(const std::vector<Hash>& missing) {
  pieces_left_ = missing.size();
  for (const Hash& content : missing) {
    client_.ask_store(PutInput{content, workload_.inputs.at(content)}, [this](const auto& reply) {
      if (reply.status != PutInput::Reply::Status::stored) return false;
      if (--pieces_left_ == 0) start();
      return true;
    });
  }
}

void Errand::watch() {
  const Duration asked = client_.world().now();
  client_.ask(jobs::Status{id_, client_.world().random.up_to(2s)},
              [=, this](const JobStatus& status) {
                status_ = status;
                client_.audit().saw_status(status, asked);
                if (!status.released) return watch();
                if (status.summary.state == JobState::done) return fetch();
                client_.audit().expect(
                    status.summary.state == JobState::cancelled ? !whole_ : may_be_refused_,
                    "job {} was {}: {}", id_, name_of(status.summary.state), status.summary.reason);
                finished_ = true;
              });
}

void Errand::change(jobs::ChangeJob::Action action) {
  if (id_ == 0 || changing_ || (finished_ && action != jobs::ChangeJob::Action::remove)) return;
  spdlog::debug("the user changes job {}: action {}", id_, static_cast<int>(action));
  if (action != jobs::ChangeJob::Action::remove) whole_ = false;
  changing_ = true;
  client_.ask(jobs::ChangeJob{id_, action},
              [this](const JobSummary& /*summary*/) { changing_ = false; });
}

void Errand::fetch() {
  finished_ = false;
  client_.ask(jobs::GetResult{id_}, [this](const jobs::Result& result) {
    outcome_ = result.outcome;
    fingerprint_ = {outcome_.digest.sum, outcome_.receipt};
    const std::size_t blocks = workload_.job.problem.blocks.size();
    pieces_left_ = blocks * outcome_.outputs.size();
    client_.audit().expect(pieces_left_ > 0, "job {} has no outputs", id_);
    for (const Output& output : outcome_.outputs) {
      for (std::uint32_t block = 0; block < blocks; ++block) fetch_piece(output, block);
    }
  });
}

void Errand::fetch_piece(const Output& output, std::uint32_t block) {
  using Status = GetPiece::Reply::Status;
  const Manifest& manifest = outcome_.manifest;
  const GetPiece call{manifest.piece(*manifest.find(output.item), block)};
  client_.ask_store(call, [=, this](const GetPiece::Reply& reply) {
    if (reply.status == Status::unreachable) return false;
    client_.audit().expect(reply.status == Status::found, "job {}'s {} is {}", id_, output.name,
                           reply.status == Status::lost ? "lost" : "forbidden to its owner");
    fingerprint_.pieces[{output.name, block}] = checksum(reply.bytes.view());
    pieces_[{output.name, block}] = reply.bytes;
    if (output.name.starts_with("grad_")) {
      has_gradient_ |= std::ranges::any_of(reply.bytes.view(), [](char byte) { return byte != 0; });
    }
    finished_ = --pieces_left_ == 0;
    return true;
  });
}

}  // namespace adhex::sim
