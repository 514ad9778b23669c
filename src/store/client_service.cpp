#include "store/client_service.hpp"

#include "base/codec.hpp"
#include "store/copy.hpp"

namespace adhex::store {
namespace {

constexpr Duration readers_remembered = std::chrono::seconds(60);

GetPiece::Reply to_reply(const Fetched& fetched) {
  using Status = GetPiece::Reply::Status;
  if (fetched.status == Fetched::Status::found) return {Status::found, fetched.bytes};
  return {fetched.status == Fetched::Status::lost ? Status::lost : Status::unreachable};
}

/// Decoding takes 24 bytes for an entry that may have come as one, and a request may have a GiB.
PieceRequest read_request(const Bytes& bytes) {
  struct Counter : msgpack::null_visitor {
    std::size_t entries = 0;
    bool count(std::size_t more) { return (entries += more) <= 256 * most_inputs_to_find; }
    bool start_array(std::uint32_t size) { return count(size); }
    bool start_map(std::uint32_t size) { return count(std::size_t{2} * size); }
  } counter;
  if (!msgpack::parse(bytes.data(), bytes.size(), counter) && !counter.count(0))
    bad_input("a request has over {} entries", 256 * most_inputs_to_find);
  return decode<PieceRequest>(bytes);
}

void forbid(const Host::Reply& reply) {
  reply(encode(GetPiece::Reply{GetPiece::Reply::Status::forbidden}));
}

}  // namespace

ClientService::ClientService(Host& host, NodeStore& store, LeaderCalls leader)
    : host_(host), store_(store), leader_(std::move(leader)) {
  const auto serve = [this](const User& user, const Bytes& bytes, const Host::Reply& reply) {
    std::visit([&](const auto& request) { handle(user, request, reply); }, read_request(bytes));
  };
  host_.serve(Service::pieces, lifetime_.bind(serve));
  lifetime_.repeat(host_, readers_remembered, [this] {
    readers_.clear();
    inputs_.clear();
  });
}

void ClientService::handle(const User& user, const FindInputs& request, const Host::Reply& reply) {
  if (request.contents.size() > most_inputs_to_find) {
    bad_input("one call may look for at most {} inputs, not {}", most_inputs_to_find,
              request.contents.size());
  }
  store_.find_inputs(user.owner(), request.contents, [reply](std::vector<Hash> missing) {
    reply(encode(FindInputs::Reply{std::move(missing)}));
  });
}

void ClientService::handle(const User& user, const PutInput& request, const Host::Reply& reply) {
  using Status = PutInput::Reply::Status;
  if (request.bytes.size() > largest_input_piece) {
    bad_input("an input's piece may have at most {} bytes, not {}: use more blocks",
              largest_input_piece, request.bytes.size());
  }
  const auto stored = [reply](const Put& put) {
    reply(encode(put.error ? PutInput::Reply{Status::delayed, put.error->reason}
                           : PutInput::Reply{Status::stored}));
  };
  const auto hashed = [=, this](const std::pair<Hash, Hash>& hashes) {
    const auto& [sum, content] = hashes;
    if (content != request.content) {
      return reply(encode(PutInput::Reply{Status::mismatch, "an input does not match its hash"}));
    }
    store_.put(input_piece(user.owner(), content), request.bytes, sum, Worth::precious, stored);
  };
  // The checksum comes first, so that no moment lies between the two at which a flip would pass.
  const auto hash = [bytes = request.bytes] {
    const Hash sum = checksum(bytes.view());
    return std::pair(sum, content_hash(bytes));
  };
  process(host_, request.bytes.size(), hash, lifetime_.bind(hashed));
}

void ClientService::handle(const User& user, const PutInputs& request, const Host::Reply& reply) {
  const std::size_t count = request.inputs.size();
  if (count == 0 || count > most_inputs_to_put)
    bad_input("one call may put 1 to {} inputs, not {}", most_inputs_to_put, count);
  const auto replies = std::make_shared<std::vector<PutInput::Reply>>();
  for (const PutInput& input : request.inputs) {
    handle(user, input, [=](const Bytes& one) {
      replies->push_back(decode<PutInput::Reply>(one));
      if (replies->size() == count)
        reply(encode(std::ranges::max(*replies, {}, &PutInput::Reply::status)));
    });
  }
}

void ClientService::handle(const User& user, const GetPiece& request, const Host::Reply& reply) {
  const PieceId& id = request.id;
  const std::pair reader(user.name, id.item.job);
  if (user.is_operator || readers_.contains(reader)) return send_piece(request, reply);
  if (id.is_input()) return send_input(user, request, reply);
  leader_.may_read(user, id.item.job, lifetime_.bind([=, this](bool allowed) {
    if (!allowed) return forbid(reply);
    readers_.insert(reader);
    send_piece(request, reply);
  }));
}

void ClientService::send_input(const User& user, const GetPiece& request,
                               const Host::Reply& reply) {
  const std::pair reader(user.name, request.job);
  const auto judge = [=, this] {
    inputs_.at(reader).contains(request.id.content) ? send_piece(request, reply) : forbid(reply);
  };
  if (inputs_.contains(reader)) return judge();
  leader_.fetch_job(user, request.job, lifetime_.bind([=, this](const std::optional<Job>& job) {
    if (!job) return forbid(reply);
    inputs_[reader] = input_keys(*job);
    judge();
  }));
}

void ClientService::send_piece(const GetPiece& request, const Host::Reply& reply,
                               bool has_recalled) {
  store_.get(request.id, [=, this](const Fetched& fetched) {
    if (fetched.status != Fetched::Status::found && leader_.recall && !has_recalled) {
      return leader_.recall(request.id.is_input() ? request.job : request.id.item.job,
                            lifetime_.bind([=, this](bool is_all) {
                              is_all ? send_piece(request, reply, true)
                                     : reply(encode(to_reply({Fetched::Status::unreachable})));
                            }));
    }
    process(
        host_, fetched.bytes.size(), [fetched] { return encode(to_reply(fetched)); }, reply);
  });
}

}  // namespace adhex::store
