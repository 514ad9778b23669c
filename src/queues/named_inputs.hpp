// Which inputs some kept job names. The leader holds no ended job in memory, so it reads their
// records in the background, a few at a time: once, and again after jobs have gone. All hashing is
// done in slices.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "control/backlog.hpp"
#include "queues/job_table.hpp"

namespace adhex::queues {

class NamedInputs {
 public:
  NamedInputs(Host& host, Records& records, control::Recorder& recorder, const JobTable& job_table);

  /// Call it for each new job.
  void add(const Job& job);
  /// False whenever it can't be sure yet. A count starts only once somebody asks.
  bool is_unnamed(const Hash& content);

  /// Millions of keys in few allocations. It keeps only part of each, and so may keep garbage. A
  /// bucket in which a bit has flipped contains every key.
  class Keys {
   public:
    void insert(const Hash& key);
    bool contains(const Hash& key) const;

   private:
    static constexpr std::uint64_t buckets = 1 << 14;
    struct Bucket {
      std::vector<std::uint64_t> sorted;
      std::uint64_t sum = 0;
    };
    std::vector<Bucket> buckets_;  ///< Empty until the first key comes.
  };

 private:
  void hash(const Job& job, Callback then);
  void count_live_after(JobId last);
  void read_from(JobId first);
  void read_later(JobId first, Duration delay);
  void count(std::vector<control::Parted> results, JobId page);

  Host& host_;
  Records& records_;
  control::Recorder& recorder_;
  const JobTable& job_table_;
  std::optional<Keys> named_;
  std::optional<Keys> counting_;
  std::size_t unhashed_ = 0;  ///< New jobs whose inputs are not in `named_` yet.
  JobId last_to_read_ = 0;
  std::optional<std::size_t> gone_at_count_;
  control::Backoff recounting_{1min, 10min};
  control::Backlog backlog_;
  Lifetime lifetime_;
};

}  // namespace adhex::queues
