// Simulated users. They call random nodes, repeat what is not answered, and tell the Audit all that
// they hear.
#pragma once

#include "base/codec.hpp"
#include "protocol/piece_calls.hpp"
#include "sim/audit.hpp"
#include "sim/workload.hpp"

namespace adhex::sim {

class SimClient {
 public:
  SimClient(SimCluster& cluster, Audit& audit, User user)
      : cluster_(cluster), audit_(audit), user_(std::move(user)) {}

  /// Calls Service::jobs until it is answered. A rejection is a broken promise.
  template <class Call, class Done>
  void ask(const Call& call, Done done, const Callback& rejected = {}) {
    repeat(
        Service::jobs, jobs::encode_request(call),
        [done](const Bytes& bytes) {
          const auto reply = jobs::read_reply<Call>(bytes);
          if (reply) done(*reply);
          return reply.has_value();
        },
        rejected);
  }

  /// Calls Service::pieces until `accept` returns true.
  template <class Call, class Accept>
  void ask_store(const Call& call, Accept accept) {
    repeat(Service::pieces, encode(PieceRequest(call)),
           [accept](const Bytes& bytes) { return accept(decode<typename Call::Reply>(bytes)); });
  }

  /// Follows the released results of `queue`, or of all queues if it is empty.
  void follow(const std::string& queue, JobId after = 0);

  World& world() { return cluster_.world(); }
  Audit& audit() { return audit_; }

 private:
  void repeat(Service service, const Bytes& request, const std::function<bool(const Bytes&)>& take,
              const Callback& rejected = {});

  SimCluster& cluster_;
  Audit& audit_;
  User user_;
};

/// A result's bits.
struct Fingerprint {
  Hash digest;
  sweep::Receipt receipt;
  std::map<std::pair<std::string, std::uint32_t>, Hash> pieces;  ///< By output and block.
  bool operator==(const Fingerprint&) const = default;
};

/// One job, from its submission until its result has been fetched.
class Errand {
 public:
  Errand(SimClient& client, const Workload& workload, jobs::Submit submit)
      : client_(client), workload_(workload), submit_(std::move(submit)) {}

  void start();
  /// Once the job has an id, and the last change has been answered.
  void change(jobs::ChangeJob::Action action);
  void fetch();
  void allow_refusal() { may_be_refused_ = true; }

  bool finished() const { return finished_; }
  /// Whether the user let it run its course.
  bool whole() const { return whole_; }
  const JobStatus& status() const { return status_; }
  const Outcome& outcome() const { return outcome_; }
  const Fingerprint& fingerprint() const { return fingerprint_; }
  /// By output and block.
  const std::map<std::pair<std::string, std::uint32_t>, Bytes>& pieces() const { return pieces_; }
  bool has_gradient() const { return has_gradient_; }

 private:
  void upload(const std::vector<Hash>& missing);
  void watch();
  void fetch_piece(const Output& output, std::uint32_t block);

  SimClient& client_;
  const Workload& workload_;
  jobs::Submit submit_;
  JobId id_ = 0;
  std::size_t pieces_left_ = 0;
  bool finished_ = false;
  bool whole_ = true;
  bool changing_ = false;
  bool may_be_refused_ = false;
  bool has_gradient_ = false;
  JobStatus status_;
  Outcome outcome_;
  Fingerprint fingerprint_;
  std::map<std::pair<std::string, std::uint32_t>, Bytes> pieces_;
};

}  // namespace adhex::sim
