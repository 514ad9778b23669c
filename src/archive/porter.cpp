#include "archive/porter.hpp"

#include <algorithm>
#include <span>

#include "archive/errands.hpp"
#include "base/codec.hpp"
#include "protocol/limits.hpp"
#include "store/copy.hpp"
#include "sweep/item.hpp"

namespace adhex::archive {
namespace {

/// A pack ends with the piece that takes it past this size.
constexpr std::uint64_t full_pack_bytes = std::uint64_t{64} << 20;
/// Small pieces are moved several at a time.
constexpr std::uint64_t batch_bytes = std::uint64_t{16} << 20;
constexpr std::size_t batch_pieces = 64;

/// What both kinds of errand work with.
struct Tools {
  Host& host;
  store::Pieces& pieces;
  std::unique_ptr<Archive> archive;
  std::function<void(const ErrandResult&)> done;
};

std::string name_for_user(const PieceId& id) {
  return id.is_input() ? "an input" : fmt::format("block {} of {}", id.block, id.item.name);
}

class Packing {
 public:
  Packing(Tools tools, Pack order) : tools_(std::move(tools)), order_(std::move(order)) { go_on(); }

 private:
  void go_on() {
    const bool has_all = packed_.size() == order_.pieces.size();
    if (!pack_.empty() && (has_all || pack_bytes_ >= full_pack_bytes)) return put_pack();
    has_all ? tools_.done({.packed = packed_}) : read_batch();
  }

  /// A piece's size is not known ahead, so the largest so far stands for it.
  void read_batch() {
    const std::size_t count =
        std::min(order_.pieces.size() - packed_.size(),
                 largest_ ? std::clamp(batch_bytes / (*largest_ + 1), 1UL, batch_pieces) : 1);
    batch_.assign(count, {});
    unread_ = count;
    for (std::size_t i = 0; i < count; ++i) {
      tools_.pieces.get(order_.pieces[packed_.size() + i],
                        lifetime_.bind([this, i](store::Fetched fetched) {
                          batch_[i] = std::move(fetched);
                          if (--unread_ == 0) sum_batch();
                        }));
    }
  }

  void sum_batch() {
    std::size_t size = 0;
    for (const store::Fetched& piece : batch_) size += piece.bytes.size();
    const auto sum_all = [batch = batch_] {
      std::vector<Hash> sums;
      sums.reserve(batch.size());
      for (const store::Fetched& piece : batch) sums.push_back(checksum(piece.bytes.view()));
      return sums;
    };
    store::process(tools_.host, size, sum_all,
                   lifetime_.bind([this](const std::vector<Hash>& sums) { add_batch(sums); }));
  }

  void add_batch(const std::vector<Hash>& sums) {
    for (std::size_t i = 0; i < batch_.size(); ++i) {
      const PieceId& id = order_.pieces[packed_.size()];
      const auto& [status, bytes] = batch_[i];
      if (status != store::Fetched::Status::found || !id.admits(sums[i])) {
        return tools_.done({ArchiveError{ArchiveError::Kind::cluster,
                                         "no node that answers has " + name_for_user(id)}});
      }
      packed_.push_back({order_.packer, part_, pack_bytes_, bytes.size(), sums[i]});
      pack_.push_back(bytes);
      pack_bytes_ += bytes.size();
      largest_ = std::max(largest_.value_or(0), bytes.size());
    }
    batch_.clear();
    go_on();
  }

  void put_pack() {
    pack_bytes_ = 0;
    tools_.archive->put(order_.stamp.pack_name(order_.packer, part_++), std::exchange(pack_, {}),
                        [this](const std::optional<ArchiveError>& error) {
                          error ? tools_.done({error}) : go_on();
                        });
  }

  Tools tools_;
  Pack order_;
  std::vector<Extent> packed_;
  std::vector<store::Fetched> batch_;
  std::size_t unread_ = 0;
  std::optional<std::uint64_t> largest_;
  std::vector<Bytes> pack_;
  std::uint64_t pack_bytes_ = 0;
  std::uint32_t part_ = 0;
  Lifetime lifetime_;
};

class Unpacking {
 public:
  Unpacking(Tools tools, Unpack order)
      : tools_(std::move(tools)),
        pieces_(std::move(order.pieces)),
        only_checks_(order.only_checks) {
    std::ranges::sort(pieces_, {}, [](const Unpack::Piece& piece) {
      return std::pair(pack_of(piece), piece.extent.first);
    });
    read_batch();
  }

 private:
  static std::tuple<Stamp, std::uint32_t, std::uint32_t> pack_of(const Unpack::Piece& piece) {
    return {piece.stamp, piece.extent.packer, piece.extent.part};
  }
  static std::string pack_name(const Unpack::Piece& piece) {
    return piece.stamp.pack_name(piece.extent.packer, piece.extent.part);
  }

  /// A batch is pieces that follow each other in one pack. It goes on past damage, since a cluster
  /// may lack only the sound ones.
  void read_batch() {
    if ((error_ && !error_->is_of_object()) || end_ == pieces_.size()) return tools_.done({error_});
    const std::size_t begin = end_;
    const Unpack::Piece& first = pieces_[begin];
    Archive::Range range{first.extent.first, 0};
    do {
      range.size += pieces_[end_++].extent.size;
    } while (end_ < pieces_.size() && end_ - begin < batch_pieces && range.size < batch_bytes &&
             pack_of(pieces_[end_]) == pack_of(first) &&
             pieces_[end_].extent.first == range.first + range.size);
    const auto got = [this, begin, range](const Bytes& bytes, const auto& error) {
      if (error || bytes.size() < range.size) {
        error_ = error.value_or(
            ArchiveError{ArchiveError::Kind::damaged, pack_name(pieces_[begin]) + " is cut off"});
        return read_batch();
      }
      unstored_ = end_ - begin;
      for (const Unpack::Piece& piece : std::span(pieces_).subspan(begin, unstored_))
        check_and_store(piece, bytes.slice(piece.extent.first - range.first, piece.extent.size));
    };
    tools_.archive->get(pack_name(first), range, got);
  }

  void check_and_store(const Unpack::Piece& piece, const Bytes& bytes) {
    const auto stored = lifetime_.bind([this](const store::Put& put) {
      if (put.error) error_ = {ArchiveError::Kind::cluster, put.error->reason};
      if (--unstored_ == 0) read_batch();
    });
    store::take_checksum(tools_.host, bytes, lifetime_.bind([=, this, &piece](const Hash& sum) {
      const bool is_damaged = sum != piece.extent.sum || !piece.id.admits(sum);
      if (is_damaged && !error_) {
        error_ = {ArchiveError::Kind::damaged,
                  fmt::format("{} is damaged in {}", name_for_user(piece.id), pack_name(piece))};
      }
      if (is_damaged || only_checks_) {
        if (--unstored_ == 0) read_batch();
        return;
      }
      const bool is_checkpoint = sweep::Item::named(piece.id.item.name).is_of_sweep();
      tools_.pieces.put(piece.id, bytes, sum,
                        is_checkpoint ? store::Worth::recomputable : store::Worth::precious,
                        stored);
    }));
  }

  Tools tools_;
  std::vector<Unpack::Piece> pieces_;
  bool only_checks_;
  std::size_t end_ = 0;  ///< Of the batch.
  std::size_t unstored_ = 0;
  std::optional<ArchiveError> error_;
  Lifetime lifetime_;
};

/// Its stamp is below every writer's, so one that is left behind is garbage to any later write.
void probe(const Tools& tools, const Archive::Done& done) {
  const std::string name =
      Stamp{.writer = {.nonce = static_cast<std::uint32_t>(tools.host.random())}}.probe_name();
  tools.archive->put(name, {Bytes::copy(name)},
                     [&tools, name, done](const std::optional<ArchiveError>& error) {
                       error ? done(error) : tools.archive->remove({name}, done);
                     });
}

void perform(const Request& request, const Tools& tools) {
  Archive& archive = *tools.archive;
  const auto ended = [&tools](const std::optional<ArchiveError>& error) { tools.done({error}); };
  const auto got = [&tools](Bytes bytes, const std::optional<ArchiveError>& error) {
    tools.done({.error = error, .bytes = std::move(bytes)});
  };
  const auto listed = [&tools](std::vector<std::string> names, const auto& error) {
    tools.done({.error = error, .names = std::move(names)});
  };
  std::visit(Overloaded{
                 [&](const Put& put) { archive.put(put.name, put.parts, ended); },
                 [&](const Get& get) {
                   archive.get(get.name, {get.first, get.size}, got);
                 },
                 [&](const List& /*all*/) { archive.list(listed); },
                 [&](const Remove& remove) { archive.remove(remove.names, ended); },
                 [&](const Probe& /*any*/) { probe(tools, ended); },
             },
             request);
}

/// Does an errand's work, between two looks for its landmark.
class Trip {
 public:
  Trip(Tools tools, Errand errand, std::unique_ptr<Archive> first_folder)
      : tools_(std::move(tools)),
        done_(std::exchange(tools_.done, std::bind_front(&Trip::end, this))),
        errand_(std::move(errand)),
        first_folder_(std::move(first_folder)) {
    at_landmark(false, [this] { work(); });
  }

 private:
  void at_landmark(bool or_later, const Callback& go_on) {
    if (errand_.landmark.empty()) return go_on();
    first_folder_->list([=, this](const std::vector<std::string>& names, const auto& error) {
      if (error) return done_({error});
      const auto will_do = [&, &landmark = errand_.landmark](const std::string& name) {
        if (!or_later) return name == landmark;
        return name >= landmark && name.ends_with(landmark.substr(landmark.rfind('.')));
      };
      if (std::ranges::any_of(names, will_do)) return go_on();
      done_({ArchiveError{
          ArchiveError::Kind::elsewhere,
          fmt::format("it does not see the latest files in {}/{}; is that folder mounted?",
                      errand_.place.location, first_folder_of(errand_.place.key))}});
    });
  }

  void work() {
    std::visit(Overloaded{
                   [&](Pack pack) {
                     pack.packer += errand_.earlier_tries * limits::nodes;
                     work_ = std::make_shared<Packing>(std::move(tools_), std::move(pack));
                   },
                   [&](Unpack unpack) {
                     work_ = std::make_shared<Unpacking>(std::move(tools_), std::move(unpack));
                   },
                   [&](const Request& request) { perform(request, tools_); },
               },
               decode<Work>(errand_.work));
  }

  void end(const ErrandResult& result) {
    if (result.error && !result.error->is_of_object()) return done_(result);
    at_landmark(true, [this, result] { done_(result); });
  }

  Tools tools_;
  std::function<void(const ErrandResult&)> done_;
  Errand errand_;
  std::unique_ptr<Archive> first_folder_;
  std::shared_ptr<void> work_;
};

}  // namespace

void Porter::receive(const NodeName& leader, const control::ArchiveOrder& order) {
  if (!errands_.contains(order.id) && !order.errand.empty()) start(leader, order);
  const auto open = errands_.find(order.id);
  if (open == errands_.end()) return send(host_, leader, control::ArchiveReply{order.id, false});
  open->second.asked = host_.now();
  if (order.errand.empty())
    send(host_, leader, control::ArchiveReply{order.id, true, open->second.result});
}

void Porter::start(const NodeName& leader, const control::ArchiveOrder& order) {
  auto errand = decode<Errand>(order.errand);
  const auto done = [this, leader, id = order.id](const ErrandResult& result) {
    const Bytes& encoded = errands_.at(id).result = encode(result);
    send(host_, leader, control::ArchiveReply{id, true, encoded});
    // What it has read may be large, and is read again if the answer is lost.
    host_.after({}, lifetime_.bind([this, id, has_read = !result.bytes.empty()] {
      if (has_read) errands_.erase(id);
      if (errands_.contains(id)) errands_.at(id).work.reset();
    }));
  };
  const Place place = errand.place;
  Open& open = errands_[order.id];
  open.work =
      std::make_shared<Trip>(Tools{host_, pieces_, open_(place.location, place.key), done},
                             std::move(errand), open_(place.location, first_folder_of(place.key)));
  forget_unless_asked(order.id);
}

void Porter::forget_unless_asked(std::uint64_t id) {
  host_.after(errand_silence, errands_.at(id).lifetime.bind([this, id] {
    if (host_.now() - errands_.at(id).asked < errand_silence) return forget_unless_asked(id);
    errands_.erase(id);
  }));
}

}  // namespace adhex::archive
