#include "archive/cluster/layout.hpp"

#include <bit>
#include <charconv>
#include <sstream>

#include "base/codec.hpp"

namespace adhex::archive {
namespace {

constexpr JobId ids_in_a_sum = 64;

}  // namespace

std::string jobs_key(std::uint64_t life) { return fmt::format("{}/{:016x}", cluster_key, life); }

std::string folder_of(const control::JobRecord& record) {
  const JobSummary& job = record.summary;
  return fmt::format("{:012}-{:016x}", job.id,
                     checksum(fmt::format("{} {} {}", job.user, job.date, record.token)).low);
}

JobId job_in(const std::string& folder) {
  JobId id = 0;
  std::from_chars(folder.data(), folder.data() + folder.size(), id);
  const std::string start = fmt::format("{:012}-", id);
  return folder.starts_with(start) && folder.size() == start.size() + 16 ? id : 0;
}

std::optional<control::JobRecord> record_in(const Entry& entry, JobId id) {
  const auto found = entry.records.find(control::keys::of(control::keys::job, id));
  if (found == entry.records.end()) return std::nullopt;
  return control::from_record<control::JobRecord>({found->first, found->second});
}

bool outranks(const Entry& inputs, const Stamp& end, JobId id) {
  const std::optional<control::JobRecord> record = record_in(inputs, id);
  return record && !has_ended(record->summary.state) &&
         inputs.stamp.writer.generation > end.writer.generation;
}

std::string HeadName::text() const {
  return fmt::format("{:019}-{:09}-{:016x}.head", term, serial, life);
}

std::optional<HeadName> HeadName::parse(const std::string& text) {
  HeadName name;
  char dash = 0;
  std::istringstream(text) >> name.term >> dash >> name.serial >> dash >> std::hex >> name.life;
  return text.substr(0, text.find('~')) == name.text() ? std::optional(name) : std::nullopt;
}

std::vector<HeadName> heads_among(const std::vector<std::string>& names) {
  std::vector<HeadName> heads;
  for (const std::string& text : names) {
    if (const auto head = HeadName::parse(text); head && head->text() == text)
      heads.push_back(*head);
  }
  std::ranges::sort(heads, std::greater());
  return heads;
}

void JobIds::append(JobId id) {
  if (ranges.empty() || ranges.back().second != id - 1) ranges.emplace_back(id - 1, id);
  ranges.back().second = id;
}

bool JobIds::contains(JobId id) const {
  const auto range = std::ranges::lower_bound(ranges, id, {}, &std::pair<JobId, JobId>::second);
  return range != ranges.end() && range->first < id;
}

void EndSums::add(const control::JobRecord& record) {
  const JobSummary& job = record.summary;
  std::uint64_t hash = checksum(record.token).low;
  for (const std::uint64_t word :
       {job.id, static_cast<std::uint64_t>(job.state), std::uint64_t{record.epoch},
        std::bit_cast<std::uint64_t>(record.seconds)})
    hash = mix(hash + word);
  sums[job.id / ids_in_a_sum] += hash;
}

bool EndSums::agree_on(JobId id, const EndSums& other) const {
  const JobId run = id / ids_in_a_sum;
  return sums.contains(run) && other.sums.contains(run) && sums.at(run) == other.sums.at(run);
}

std::vector<Bytes> to_object(const Head& head) { return wrap(encode(head)); }

std::variant<Head, ArchiveError> from_object(const Bytes& object, const HeadName& name) {
  Head head;
  const auto read = [&](const Bytes& body) {
    head = decode<Head>(body);
    if (head.life.id != name.life) fail("it was written under another name");
  };
  if (const auto error = unwrap(object, name.text(), read)) return *error;
  return head;
}

std::optional<Head> latest_head(const ArchiveContents& archive) {
  for (const HeadName& name : heads_among(archive.list(cluster_key))) {
    const auto read = from_object(archive.get(cluster_key, name.text()), name);
    if (const auto* head = std::get_if<Head>(&read)) return *head;
    const auto& error = std::get<ArchiveError>(read);
    if (error.kind != ArchiveError::Kind::damaged) bad_input("{}", error.reason);
  }
  return std::nullopt;
}

}  // namespace adhex::archive
