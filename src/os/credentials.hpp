// Who may talk to a cluster. An authority signs certificates, each of which names one holder and
// its role. Whoever has an authority's key can issue any certificate, so nodes and operators issue
// their own as they start, and a cluster's file stays small. Researchers never get that key.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace adhex::os {

/// A certificate and its private key, as PEM.
struct Credential {
  std::string certificate;
  std::string key;
  bool operator==(const Credential&) const = default;
};

enum class Role : std::uint8_t {
  node,
  cluster_operator,
  researcher,
  owner,  ///< An operator who has the authority's key, and so can't be revoked.
};

struct Holder {
  Role role = Role::researcher;
  std::string name;
  bool operator==(const Holder&) const = default;

  bool is_operator() const { return role == Role::cluster_operator || role == Role::owner; }
};

/// A new self-signed authority with a P-256 key.
Credential make_authority(const std::string& name);

/// Good for both ends of a connection, on any date, so that a wrong clock locks nobody out.
/// `hosts` are DNS names and IP addresses, for programs that check those, as etcd does.
Credential issue(const Credential& authority, const Holder& holder,
                 const std::vector<std::string>& hosts = {});

}  // namespace adhex::os
