// Serves Service::pieces. A client can store only inputs, under a hash of their content and its
// user's name. So it can't choose a file's name, replace another's piece, or learn that one exists.
#pragma once

#include <set>

#include "protocol/piece_calls.hpp"
#include "store/node_store.hpp"

namespace adhex::store {

class ClientService {
 public:
  ClientService(Host& host, NodeStore& store, LeaderCalls leader);

 private:
  void handle(const User& user, const FindInputs& request, const Host::Reply& reply);
  void handle(const User& user, const PutInput& request, const Host::Reply& reply);
  void handle(const User& user, const PutInputs& request, const Host::Reply& reply);
  void handle(const User& user, const GetPiece& request, const Host::Reply& reply);
  void send_input(const User& user, const GetPiece& request, const Host::Reply& reply);
  void send_piece(const GetPiece& request, const Host::Reply& reply, bool has_recalled = false);

  Host& host_;
  NodeStore& store_;
  LeaderCalls leader_;
  std::set<std::pair<std::string, JobId>> readers_;  ///< Whom the leader allowed lately.
  std::map<std::pair<std::string, JobId>, std::map<Hash, Hash>> inputs_;  ///< And which inputs.
  Lifetime lifetime_;
};

}  // namespace adhex::store
