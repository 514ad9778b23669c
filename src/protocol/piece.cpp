#include "protocol/piece.hpp"

#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <span>

#include <set>
#include "protocol/in_openssl.hpp"
#include "protocol/work_meter.hpp"
#include "sweep/item.hpp"

namespace adhex {

Hash content_hash(const Bytes& bytes) {
  const InOpenssl inside;
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  ADHEX_CHECK(
      EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, EVP_sha256(), nullptr));
  Hash hash;
  for (std::size_t i = 0; i < 8; ++i) {
    hash.high = hash.high << 8 | digest[i];
    hash.low = hash.low << 8 | digest[8 + i];
  }
  return hash;
}

std::string short_sum(const Hash& whole, std::size_t length) {
  std::string sum(std::min(length, longest_short_sum), '\0');
  for (std::size_t i = 0; i < sum.size(); ++i)
    sum[i] = static_cast<char>(whole.high >> (56 - 8 * i));
  return sum;
}

bool ItemId::is_spared(Epoch spared) const {
  return spared > 0 && epoch <= spared && !sweep::Item::named(name).is_of_sweep();
}

PieceId input_piece(const std::string& owner, const Hash& content) {
  if (owner.empty()) return {.content = content};
  count_work(std::chrono::microseconds(1));
  // Partly inverted, so that it is not the content_hash() of any bytes that a user could send.
  const Hash both = content_hash(Bytes::copy(content.hex() + owner));
  return {.content = {~both.high, both.low}};
}

std::map<Hash, Hash> input_keys(const Job& job) {
  std::map<Hash, Hash> keys;
  for (const auto& [name, contents] : job.inputs) {
    for (const Hash& content : contents) keys[input_piece(job.owner, content).content] = content;
  }
  return keys;
}

PieceId Placement::piece(const ItemId& item, std::uint32_t block, std::string sum) const {
  PieceId id{
      .item = item, .block = block, .home = of(block), .nonce = nonce, .sum = std::move(sum)};
  if (nonce != 0 && sweep::Item::named(item.name).is_of_sweep())
    id.nonce += std::ranges::count(std::span(node_of_block).first(block), node_of_block[block]);
  return id;
}

std::string ItemSums::of(std::size_t block) const {
  return std::string(joined.view().substr(std::min(block * length, joined.size()), length));
}

PieceId Manifest::piece(const ItemId& item, std::uint32_t block) const {
  const auto found = sums.find(item.name);
  return placements.at(item.epoch)
      .piece(item, block, found == sums.end() ? "" : found->second.of(block));
}

Manifest Manifest::only(const std::vector<std::string>& names) const {
  Manifest part;
  const std::set<std::string_view> wanted(names.begin(), names.end());
  for (const ItemId& item : items) {
    if (!wanted.contains(item.name)) continue;
    part.items.push_back(item);
    part.placements.try_emplace(item.epoch, placements.at(item.epoch));
    if (const auto found = sums.find(item.name); found != sums.end()) part.sums.insert(*found);
  }
  return part;
}

// A driver lists the items by name, and a movie has thousands.
const ItemId* Manifest::find(std::string_view name) const {
  const auto sorted = std::ranges::lower_bound(items, name, {}, &ItemId::name);
  if (sorted != items.end() && sorted->name == name) return &*sorted;
  const auto item = std::ranges::find(items, name, &ItemId::name);
  return item == items.end() ? nullptr : &*item;
}

}  // namespace adhex
