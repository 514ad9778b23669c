// Serves Service::pieces. A client can store only inputs, under the hash of their content, so it
// can neither choose a file's name nor replace another's piece.
#pragma once

#include <set>

#include "protocol/piece_calls.hpp"
#include "store/node_store.hpp"

namespace adhex::store {

class ClientService {
 public:
  ClientService(Host& host, NodeStore& store, MayRead may_read);

 private:
  void handle(const User& user, const FindInputs& request, const Host::Reply& reply);
  void handle(const User& user, const PutInput& request, const Host::Reply& reply);
  void handle(const User& user, const GetPiece& request, const Host::Reply& reply);
  void send_piece(const PieceId& id, const Host::Reply& reply);

  Host& host_;
  NodeStore& store_;
  MayRead may_read_;
  std::set<std::pair<std::string, JobId>> readers_;  ///< Whom the leader allowed lately.
  Lifetime lifetime_;
};

}  // namespace adhex::store
