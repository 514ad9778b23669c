// An archive in a bucket of S3, or of a server that speaks its protocol. An object's name there is
// PREFIX/KEY/NAME.
#pragma once

#include "os/object_store.hpp"

namespace adhex::os {

struct BucketPath {
  std::string bucket;
  std::string prefix;  ///< With no '/' at either end. It may be empty.

  /// Takes "s3://bucket/prefix". Anything else is bad input.
  static BucketPath parse(const std::string& location);
  std::string text() const;
};

std::shared_ptr<ObjectStore> open_bucket(const std::string& location);

}  // namespace adhex::os
