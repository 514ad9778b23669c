#include "os/object_store.hpp"

#include <unistd.h>

#include "os/bucket.hpp"
#include "os/files.hpp"

namespace adhex::os {
namespace {

namespace fs = std::filesystem;

/// An object is a file in its key's folder.
class FolderStore final : public ObjectStore {
 public:
  explicit FolderStore(fs::path root) : root_(std::move(root)) {}

  void prepare(const std::string& key) override { make_shared_folders(root_ / key); }

  bool is_prepared(const std::string& key) override {
    return ::access((root_ / first_folder_of(key)).c_str(), F_OK) == 0;
  }

  void put(const std::string& key, const std::string& name, const std::vector<Bytes>& parts,
           const Callback& /*advanced*/) override {
    if (comes_and_goes(key)) prepare(key);
    write_shared_file(root_ / key / name, parts);
  }

  Bytes get(const std::string& key, const std::string& name, Archive::Range range,
            const Callback& /*advanced*/) override {
    return read_file(root_ / key / name, range.first, range.size);
  }

  std::vector<std::string> list(const std::string& key, const Callback& advanced) override {
    const fs::path folder = root_ / key;
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator next(folder, error); !error && next != fs::end(next);
         next.increment(error)) {
      names.push_back(next->path().filename());
      advanced();
    }
    if (error && !(error.value() == ENOENT && comes_and_goes(key))) {
      throw FileFailure(error.value(),
                        fmt::format("cannot list {}: {}", folder.native(), error.message()));
    }
    return names;
  }

  void remove(const std::string& key, const std::vector<std::string>& names,
              const Callback& advanced) override {
    for (const std::string& name : names) {
      advanced();
      const fs::path file = root_ / key / name;
      if (::unlink(file.c_str()) != 0 && errno != ENOENT) fail_with_errno("remove", file.native());
    }
    if (comes_and_goes(key)) ::rmdir((root_ / key).c_str());  // Only if it is empty.
  }

 private:
  bool comes_and_goes(const std::string& key) {
    return key != first_folder_of(key) && is_prepared(key);
  }

  fs::path root_;
};

}  // namespace

std::string archive_location(const std::string& given) {
  if (given.empty()) bad_input("the archive's folder has an empty name");
  if (is_bucket(given)) return BucketPath::parse(given).text();
  // Python's Path makes "s3:/bucket" of "s3://bucket".
  if (fs::path(given).begin()->native().ends_with(':')) {
    bad_input("the archive {} is a URL, and an archive must be a folder or s3://bucket/prefix",
              given);
  }
  return fs::absolute(given);
}

std::shared_ptr<ObjectStore> open_store(const std::string& location) {
  return is_bucket(location) ? open_bucket(location) : std::make_shared<FolderStore>(location);
}

}  // namespace adhex::os
