// A job that has been checked whole, and whose pieces can be had again.
#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "client/retry.hpp"
#include "protocol/job_calls.hpp"
#include "setup/prepare.hpp"

namespace adhex::client {

class Submission {
 public:
  static constexpr std::size_t default_kept_bytes = std::size_t{256} << 20;

  /// Keeps up to `kept_bytes` of pieces. The others are cut from the user's arrays again.
  /// `also` gets each piece as it is cut.
  Submission(formats::JobFile file, const Patience& patience,
             std::size_t kept_bytes = default_kept_bytes, const setup::Vet& vet = {},
             const setup::PieceSink& also = {});
  using Fetch = std::function<Bytes(const Hash& content)>;
  /// A job whose inputs the nodes make, or have already, or `fetch` gives.
  explicit Submission(Job job, Fetch fetch = {});

  const formats::Prepared& prepared() const { return prepared_; }
  const Job& job() const { return prepared_.job; }
  /// The job that its file makes with `layout` for the defaults. It reads the arrays again.
  /// Unless `with_any_step`, it takes only a step that is near its own.
  Job job_cut_as(const jobs::Layout& layout, bool with_any_step = false) const;
  /// For another release's job of the same file. `fetch` gives its inputs, if they differ.
  void replace_job(Job job, Fetch fetch);

  /// Called from several threads at once.
  using Take = std::function<void(const Hash& content, const Bytes& bytes)>;
  /// Hands over each wanted piece once. Throws if the user's arrays have changed meanwhile.
  void supply(std::set<Hash> wanted, const Take& take) const;

  /// A parameter that is not uniform, or a fit's first guess of it, in C order on the whole grid.
  /// Cells outside the tissue are left as they are.
  void read_field(const std::string& parameter, std::span<double> field) const;

  /// The bytes that an EarlyUpload has sent.
  std::uint64_t sent_early() const { return sent_early_; }
  void set_sent_early(std::uint64_t bytes) { sent_early_ = bytes; }

 private:
  std::optional<formats::JobFile> file_;
  formats::Prepared prepared_;
  std::map<Hash, Bytes> kept_;
  Fetch fetch_;
  std::uint64_t sent_early_ = 0;
};

}  // namespace adhex::client
