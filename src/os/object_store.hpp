// Where an archive's objects really are: in a folder on a file system that all machines share, or
// in a bucket. Every call blocks, and may hang for good. Any number of threads may call at once.
//
// The calls are those of protocol/archive.hpp. They throw a FileFailure: with ENOENT if there is no
// such object, and with ENOSPC or EDQUOT if there is no room.
#pragma once

#include <memory>

#include "protocol/archive.hpp"

namespace adhex::os {

class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  /// Makes the key's folder if need be.
  virtual void prepare(const std::string& key) = 0;
  /// Whether the first folder of the key is there. Only then can an object be missing.
  virtual bool is_prepared(const std::string& key) = 0;

  // These four call `advanced` when they can tell that they have got further.
  virtual void put(const std::string& key, const std::string& name, const std::vector<Bytes>& parts,
                   const Callback& advanced) = 0;
  virtual Bytes get(const std::string& key, const std::string& name, Archive::Range range,
                    const Callback& advanced) = 0;
  virtual std::vector<std::string> list(const std::string& key, const Callback& advanced) = 0;
  virtual void remove(const std::string& key, const std::vector<std::string>& names,
                      const Callback& advanced) = 0;
};

/// An archive as the user has named it, in the form that means the same on every machine. Throws a
/// bad-input Failure unless it is a folder, or s3://bucket/prefix.
std::string archive_location(const std::string& given);

/// It does no I/O, and never throws.
std::shared_ptr<ObjectStore> open_store(const std::string& location);

}  // namespace adhex::os
