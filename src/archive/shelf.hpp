// One job's part of an archive, as one leader knows it.
#pragma once

#include <memory>
#include <set>

#include "archive/catalogue.hpp"
#include "archive/relayed_archive.hpp"
#include "store/copy.hpp"

namespace adhex::archive {

struct Shelf {
  Host& host;
  Couriers& couriers;
  std::shared_ptr<const Job> job;  ///< Shared with the tasks that work on large entries.
  std::string location;
  std::string key;
  /// What a job may go on from.
  enum class Takes : std::uint8_t {
    all,
    saves,
    iterations,
    earlier_iterations,  ///< They may be of an earlier release, so a fit's trust begins again.
  };
  Takes takes = Takes::all;
  Rank beyond;              ///< It goes on only from a state that is further.
  std::set<Stamp> unsound;  ///< The entries that this leader could not take up.
  std::set<Stamp> spared;   ///< Their objects stay, whatever replaces them.
  std::unique_ptr<Archive> archive = open_through(couriers, place());

  Place place() const { return {location, key}; }

  using Listed = std::function<void(const Catalogue&)>;
  using Failed = std::function<void(const ArchiveError&)>;
  void list(Listed listed, Failed failed);
  /// Has the nodes read the entry's pieces and compare them with their hashes. Unless it
  /// `only_checks`, they store the sound ones under the names that the entry has. `done` runs
  /// later. Destroying what this returns gives it up.
  [[nodiscard]] std::shared_ptr<void> read_packs(std::shared_ptr<const Entry> entry,
                                                 bool only_checks, Archive::Done done);
  /// Likewise, but it reads the entry first.
  [[nodiscard]] std::shared_ptr<void> read_entry(const Stamp& stamp, bool only_checks,
                                                 const Archive::Done& done);

  /// Runs `work`, which passes over all pieces of so many items, and gives `done` what it returns.
  /// For a large job it keeps `work` off the event thread.
  template <class Work, class Done>
  void for_pieces(std::size_t items, Work work, Done done) {
    constexpr std::size_t like_bytes_for_each_piece = 1024;
    store::process(host, (items + 1) * job->problem.blocks.size() * like_bytes_for_each_piece,
                   std::move(work), std::move(done));
  }
};

}  // namespace adhex::archive
