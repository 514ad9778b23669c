#include "etcd/kv.hpp"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "base/error.hpp"

namespace adhex::etcd {
namespace {

using protozero::pbf_reader;
using protozero::pbf_writer;

// The fields of a TxnRequest, and the kinds of operation.
constexpr int condition_field = 1;
constexpr int operation_field = 2;
constexpr int range_kind = 1;
constexpr int put_kind = 2;
constexpr int erase_kind = 3;

enum class Relation : std::uint8_t { equal = 0, greater = 1 };

/// What a condition compares, and the field that has the number to compare it with.
struct Target {
  int code;
  int field;
};
constexpr Target times_written{0, 4};
constexpr Target last_revision{2, 6};

/// etcd takes an empty end of a range, unlike a missing one, for the end of all keys.
void add_text(pbf_writer& message, int field, std::string_view text) {
  if (!text.empty()) message.add_bytes(field, text.data(), text.size());
}

void add_condition(std::string& txn, std::string_view key, Target target, Relation relation,
                   std::int64_t number) {
  pbf_writer message(txn);
  pbf_writer condition(message, condition_field);
  condition.add_enum(1, static_cast<int>(relation));
  condition.add_enum(2, target.code);
  add_text(condition, 3, key);
  condition.add_int64(target.field, number);
}

/// A put has a key and a value, and an erasure its two ends.
void add_operation(std::string& txn, int kind, std::string_view first, std::string_view second) {
  pbf_writer message(txn);
  pbf_writer operation(message, operation_field);
  pbf_writer request(operation, kind);
  add_text(request, 1, first);
  add_text(request, 2, second);
}

constexpr auto number(int field) {
  return protozero::tag_and_type(field, protozero::pbf_wire_type::varint);
}
constexpr auto bytes(int field) {
  return protozero::tag_and_type(field, protozero::pbf_wire_type::length_delimited);
}

Header header_in(pbf_reader message) {
  Header header;
  while (message.next()) {
    switch (message.tag_and_type()) {
      case number(3):
        header.revision = message.get_int64();
        break;
      case number(4):
        header.term = message.get_int64();
        break;
      default:
        message.skip();
    }
  }
  return header;
}

Pair pair_in(pbf_reader message) {
  Pair pair;
  while (message.next()) {
    switch (message.tag_and_type()) {
      case bytes(1):
        pair.key = message.get_bytes();
        break;
      case number(3):
        pair.revision = message.get_int64();
        break;
      case bytes(5):
        pair.value = message.get_bytes();
        break;
      default:
        message.skip();
    }
  }
  return pair;
}

Page page_in(pbf_reader message) {
  Page page;
  while (message.next()) {
    switch (message.tag_and_type()) {
      case bytes(1):
        page.header = header_in(message.get_message());
        break;
      case bytes(2):
        page.pairs.push_back(pair_in(message.get_message()));
        break;
      case number(3):
        page.has_more = message.get_bool();
        break;
      default:
        message.skip();
    }
  }
  return page;
}

void add_found(pbf_reader response, std::vector<Pair>& found) {
  while (response.next(range_kind, protozero::pbf_wire_type::length_delimited)) {
    for (Pair& pair : page_in(response.get_message()).pairs) found.push_back(std::move(pair));
  }
}

Txn::Reply reply_in(pbf_reader message) {
  Txn::Reply reply;
  while (message.next()) {
    switch (message.tag_and_type()) {
      case bytes(1):
        reply.header = header_in(message.get_message());
        break;
      case number(2):
        reply.succeeded = message.get_bool();
        break;
      case bytes(3):
        add_found(message.get_message(), reply.found);
        break;
      default:
        message.skip();
    }
  }
  return reply;
}

auto read_answer(std::string_view message, const auto& read) {
  try {
    return read(pbf_reader(message.data(), message.size()));
  } catch (const protozero::exception& error) {
    fail("etcd's answer is garbled: {}", error.what());
  }
}

}  // namespace

std::string RangeRequest::encode() const {
  std::string encoded;
  pbf_writer message(encoded);
  add_text(message, 1, from);
  add_text(message, 2, to);
  message.add_int64(3, limit);
  message.add_int64(4, revision);
  message.add_bool(7, as_held);
  return encoded;
}

Page Page::decode(std::string_view message) { return read_answer(message, page_in); }

Txn::Reply Txn::Reply::decode(std::string_view message) { return read_answer(message, reply_in); }

Txn& Txn::if_at_revision(std::string_view key, std::int64_t revision) {
  add_condition(message_, key, last_revision, Relation::equal, revision);
  return *this;
}

Txn& Txn::if_exists(std::string_view key) {
  add_condition(message_, key, last_revision, Relation::greater, 0);
  return *this;
}

Txn& Txn::if_written(std::string_view key, std::int64_t times) {
  add_condition(message_, key, times_written, Relation::equal, times);
  return *this;
}

Txn& Txn::put(std::string_view key, std::string_view value) {
  add_operation(message_, put_kind, key, value);
  ++operations_;
  return *this;
}

Txn& Txn::erase(std::string_view from, std::string_view to) {
  add_operation(message_, erase_kind, from, to);
  ++operations_;
  return *this;
}

Txn& Txn::look_up(std::string_view key) {
  pbf_writer message(message_);
  pbf_writer(message, operation_field)
      .add_message(range_kind, RangeRequest{.from = std::string(key), .as_held = true}.encode());
  ++operations_;
  return *this;
}

}  // namespace adhex::etcd
