#include "halo/stream.hpp"

#include <algorithm>
#include <utility>

namespace adhex::halo {
namespace {

/// A part's first note, unless it is on a lattice.
enum Mark : std::uint8_t {
  still_resting = LatticePredictor::marks,
  newly_resting,  ///< The one value follows.
  off_lattice
};

std::uint64_t bits_of(double value) { return std::bit_cast<std::uint64_t>(value); }

bool is_uniform(std::span<const double> values) {
  const std::uint64_t first = bits_of(values[0]);
  return first == bits_of(values.back()) && with_fours([=](auto /*fours*/) {
           FourWords differs{};
           std::size_t at = 0;
#pragma GCC unroll 4
           for (const std::size_t end = values.size() / 4 * 4; at < end; at += 4) {
             Four four;
             load_four(four, &values[at]);
             differs |= FourWords(four) ^ first;
           }
           std::uint64_t any = differs[0] | differs[1] | differs[2] | differs[3];
           for (const double value : values.subspan(at)) any |= bits_of(value) ^ first;
           return any == 0;
         });
}

std::size_t groups_in(std::span<const Part> parts) {
  std::size_t groups = 0;
  for (const Part& part : parts) groups += groups_of(part.count);
  return groups;
}

}  // namespace

/// Gives each part a predictor, and drops those of all others.
void Stream::follow(std::span<const Part> parts) {
  if (std::ranges::equal(parts_, parts, {}, &Followed::number, &Part::number)) return;
  thread_local std::vector<Followed> before;
  before.assign(std::move_iterator(parts_.begin()), std::move_iterator(parts_.end()));
  parts_.clear();
  auto next = before.begin();
  for (const Part& part : parts) {
    ADHEX_CHECK(part.count > 0 && part.count <= Route::part_values);
    for (; next != before.end() && next->number < part.number; ++next)
      next->on_lattice.forget(pool_);
    const bool known = next != before.end() && next->number == part.number;
    parts_.push_back(known ? std::move(*next++)
                           : Followed{part.number, LatticePredictor(part.count)});
  }
  for (; next != before.end(); ++next) next->on_lattice.forget(pool_);
  before.clear();
}

Stream Stream::copy() const {
  Stream copy;
  copy.parts_ = parts_;
  std::size_t bytes = 0;
  for (const Followed& part : parts_) bytes += part.on_lattice.bytes();
  copy.pool_.reserve(bytes);
  for (Followed& part : copy.parts_) part.on_lattice.copy_past_to(copy.pool_);
  return copy;
}

std::size_t Stream::bytes() const {
  std::size_t bytes = 0;
  for (const Followed& part : parts_)
    bytes += sizeof part + part.on_lattice.bytes() + part.predictor.bytes();
  return bytes;
}

const Stream::Followed& Stream::after(std::size_t part) const {
  while (part + 1 < parts_.size() && parts_[++part].resting) {
  }
  return parts_[part];
}

void Stream::rest_at(Followed& part, double value) {
  part.on_lattice.forget(pool_);
  part.predictor = {};
  part.resting = value;
}

void Stream::turn_to_lattice(Followed& part) {
  if (part.resting) part.on_lattice.start_from(*part.resting, pool_);
}

void Stream::leave_lattice(Followed& part) {
  part.on_lattice.forget(pool_);
  part.predictor.begin(part.on_lattice.count(), part.resting);
}

void Stream::decode(Message& message, std::span<const Part> parts) {
  std::size_t count = 0;
  for (const Part& part : parts) count += part.count;
  auto [bytes, values] = Bytes::allocate<double>(count);
  Decoder decoder(*this, parts, message.values);
  for (const Part& part : parts) values = std::copy_n(decoder.get(), part.count, values);
  decoder.finish();
  message.values = bytes;
  message.coded = false;
}

Stream::Encoder::Encoder(Stream& stream, std::span<const Part> parts, bool rounded)
    : stream_(stream),
      groups_(groups_in(parts)),
      out_(rounded ? groups_ : 0,
           parts.size() * LatticePredictor::most_notes + (rounded ? groups_ * sizeof(Misses) : 0)),
      rounded_(rounded) {
  stream.follow(parts);
}

bool Stream::Encoder::put_uniform(Followed& part, std::span<const double> values) {
  if (!is_uniform(values)) return false;
  const bool is_new = !part.resting || bits_of(*part.resting) != bits_of(values[0]);
  const Mark mark = is_new ? newly_resting : still_resting;
  out_.note(&mark, sizeof mark);
  if (is_new) {
    out_.note(values.data(), sizeof(double));
    stream_.rest_at(part, values[0]);
  }
  return true;
}

void Stream::Encoder::put() {
  Followed& part = stream_.parts_[next_++];
  const std::span values(room_, part.on_lattice.count());
  const std::size_t groups = part.on_lattice.groups();
  if (put_uniform(part, values)) return stream_.pool_.give_back(room_, groups);
  const Followed& next = stream_.after(next_ - 1);
  std::fill(room_ + values.size(), room_ + groups * group_size, 0);
  if (rounded_) stream_.turn_to_lattice(part);
  if (rounded_ && part.on_lattice.encode(room_, next.on_lattice, stream_.pool_, out_)) {
    part.predictor = {};
  } else {
    const Mark mark = off_lattice;
    out_.note(&mark, sizeof mark);
    stream_.leave_lattice(part);
    part.predictor.encode(values, next.predictor,
                          unrounded_ ? *unrounded_ : unrounded_.emplace(groups_, 0));
    stream_.pool_.give_back(room_, groups);
  }
  part.resting.reset();
}

Bytes Stream::Encoder::finish() { return out_.finish(unrounded_ ? unrounded_->finish() : Bytes()); }

// NOLINTNEXTLINE(*-member-init): get() writes the values.
Stream::Decoder::Decoder(Stream& stream, std::span<const Part> parts, const Bytes& code)
    : stream_(stream), in_(code, unrounded_code_) {
  stream.follow(parts);
  if (!unrounded_code_.empty()) unrounded_.emplace(unrounded_code_);
}

const double* Stream::Decoder::get() {
  Followed& part = stream_.parts_[next_++];
  const std::span own(values_.data(), part.on_lattice.count());
  const auto mark = in_.read<std::uint8_t>();
  if (mark == newly_resting) stream_.rest_at(part, in_.read<double>());
  if (part.resting && (mark == newly_resting || mark == still_resting)) {
    with_fours([own, value = *part.resting](auto /*fours*/) {
      for (std::size_t at = 0; at < own.size(); at += 4)
        store_four(&own[at], Four{value, value, value, value});
    });
    return own.data();
  }
  const Followed& next = stream_.after(next_ - 1);
  const double* values = own.data();
  if (mark < LatticePredictor::marks) {
    stream_.turn_to_lattice(part);
    values = part.on_lattice.decode(mark, next.on_lattice, stream_.pool_, in_);
    part.predictor = {};
  } else {
    if (mark != off_lattice || !unrounded_) throw_malformed();
    stream_.leave_lattice(part);
    part.predictor.decode(*unrounded_, next.predictor, own);
  }
  part.resting.reset();
  return values;
}

void Stream::Decoder::finish() const {
  in_.finish();
  if (unrounded_) unrounded_->finish();
}

}  // namespace adhex::halo
