#include "os/small_writes.hpp"

#include <asio/post.hpp>

#include "os/own_folder.hpp"

namespace adhex::os {
namespace {

constexpr std::size_t largest_small_file = std::size_t{256} << 10;
/// Each takes a descriptor.
constexpr int most_open_drafts = 256;

std::optional<std::string> failure_of(const std::function<void()>& step) {
  try {
    exit_if_folder_is_lost();
    step();
    exit_if_folder_is_lost();
    return std::nullopt;
  } catch (const std::exception& failure) {
    return failure.what();
  }
}

}  // namespace

void SmallWrites::write(const std::filesystem::path& file, std::span<const Bytes> parts,
                        const Done& done, const Disk::IsIntact& is_intact) {
  std::size_t size = 0;
  for (const Bytes& part : parts) size += part.size();
  std::shared_ptr<Draft> draft;
  const auto write_draft = [&] {
    draft = std::make_shared<Draft>(file, parts);
    if (!is_intact || is_intact(parts)) return;
    draft->discard();
    fail("{}", Disk::parts_changed);
  };
  if (auto error = failure_of(write_draft)) return done(std::move(error));
  if (size > largest_small_file || open_drafts_ >= most_open_drafts) {
    return done(failure_of([&] {
      draft->take_name();
      sync_folder(file.parent_path());
    }));
  }
  ++open_drafts_;
  asio::post(threads_,
             [this, draft, folder = file.parent_path(), done] { name(*draft, folder, done); });
}

void SmallWrites::name(Draft& draft, const std::filesystem::path& folder, const Done& done) {
  auto error = failure_of([&] { draft.take_name(); });
  --open_drafts_;
  if (error) return done(std::move(error));
  const std::scoped_lock lock(mutex_);
  renamed_[folder].push_back(done);
  if (renamed_[folder].size() == 1) asio::post(threads_, [this, folder] { sync_names(folder); });
}

void SmallWrites::sync_names(const std::filesystem::path& folder) {
  std::unique_lock lock(mutex_);
  const std::vector<Done> waiting = std::move(renamed_.extract(folder).mapped());
  lock.unlock();
  ++folder_syncs_;
  const auto error = failure_of([&] { sync_folder(folder); });
  for (const Done& done : waiting) done(error);
}

}  // namespace adhex::os
