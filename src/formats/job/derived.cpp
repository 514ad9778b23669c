#include "formats/job/derived.hpp"

#include "formats/job/sections.hpp"

namespace adhex::formats {

JobFile within_bounds(JobFile job) {
  const Json document = Json::parse(job.keys);
  job.kind = JobKind::fit;
  read_fit(Section(Entry(&document, "")), job);
  job.fit.step_only = true;
  return job;
}

}  // namespace adhex::formats
