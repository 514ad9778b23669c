// What a waiting user sees of a job, on stderr: where it is, its recoveries, and a fit's rows.
#pragma once

#include <string>

#include "client/client.hpp"

namespace adhex::app {

/// Where the job is, or what it waits for, in one line.
std::string describe(const JobStatus& status);
std::string describe(const Recovery& recovery);

/// A fit's history: the heading, and a row that is aligned with it.
std::string iteration_heading();
std::string iteration_row(const fit::Iteration& iteration);

/// Prints the news in each status that it is given.
client::Client::Watcher progress_display();

/// Shows the job's progress until it is released.
JobStatus watch(client::Client& client, client::JobRef job,
                const client::Submission* source = nullptr);

}  // namespace adhex::app
