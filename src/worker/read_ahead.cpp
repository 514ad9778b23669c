#include "worker/read_ahead.hpp"

#include <spdlog/spdlog.h>

#include "base/sizes.hpp"

namespace adhex::worker {

using Status = store::Fetched::Status;

/// The items that a block reads before it can compute: no checkpoint but the last.
std::vector<std::string> read_first(const Manifest& saved) {
  std::vector<std::string> names;
  int last = -1;
  for (const ItemId& id : saved.items) {
    const auto item = sweep::Item::named(id.name);
    if (item.kind == sweep::Item::Kind::state) {
      last = std::max(last, item.number);
    } else if (item.is_of_sweep()) {
      names.push_back(id.name);
    }
  }
  if (last >= 0) names.push_back(sweep::state_item(last));
  return names;
}

void ReadAhead::get(const PieceId& id, std::function<void(store::Fetched)> done) {
  const auto read = reads_.find(id);
  if (read == reads_.end()) return pieces_.get(id, std::move(done));
  if (!read->second.bytes) return read->second.waiting.push_back(std::move(done));
  host_.after({}, [done = std::move(done), bytes = reads_.extract(read).mapped().bytes.value()] {
    done({Status::found, bytes});
  });
}

void ReadAhead::request(const PieceId& id) { fetch(id, nullptr); }

void ReadAhead::fetch(const PieceId& id, const std::shared_ptr<Batch>& batch) {
  if (!reads_.try_emplace(id).second) return;
  if (batch) ++batch->left;
  pieces_.get(id, lifetime_.bind([this, id, batch](store::Fetched fetched) {
    if (batch) batch->bytes += fetched.bytes.size();
    if (batch && --batch->left == 0) {
      spdlog::info("job {}: fetched {} of its save in {:.2f} s", id.item.job,
                   format_bytes(batch->bytes), seconds(host_.now() - batch->began));
    }
    arrived(id, std::move(fetched));
  }));
}

/// A failure that nobody waits for is forgotten, since it may have passed when a block asks.
void ReadAhead::arrived(const PieceId& id, store::Fetched fetched) {
  const auto read = reads_.find(id);
  if (read == reads_.end()) return;
  if (read->second.waiting.empty() && fetched.status == Status::found) {
    read->second.bytes = std::move(fetched.bytes);
    return;
  }
  const auto ended = reads_.extract(read);
  for (const auto& done : ended.mapped().waiting) done(fetched);
}

/// Only the first team's blocks are sure to go on from pieces of their own place.
void ReadAhead::request_first(JobId job, const Setup& setup) {
  std::vector<PieceId> ids;
  for (const std::string& name : read_first(setup.saved)) {
    if (setup.saved.first_beats.contains(setup.saved.find(name)->epoch)) continue;
    for (std::uint32_t block = 0; block < setup.job.problem.blocks.size(); ++block) {
      if (setup.placement.of(block) == host_.name())
        ids.push_back(setup.saved.piece(*setup.saved.find(name), block));
    }
  }
  drop(job, {ids.begin(), ids.end()});
  const auto batch = std::make_shared<Batch>(Batch{host_.now()});
  for (const PieceId& id : ids) fetch(id, batch);
}

void ReadAhead::drop(JobId job, const std::set<PieceId>& but) {
  std::erase_if(reads_, [&](const auto& read) {
    return read.first.item.job == job && !but.contains(read.first) && read.second.waiting.empty();
  });
}

}  // namespace adhex::worker
