// The status page and /metrics. The user's own process serves them, on loopback, and shows only
// what that user's credentials may read. Nodes open no further port.
//
// Other users of this machine, and pages in the user's browser, can reach loopback too. So every
// request must carry a token, which is printed once, in the page's address.
#pragma once

#include "app/waiting.hpp"

namespace adhex::app {

/// Serves until it is interrupted. With `port` 0 it takes a free one. The token is random, unless
/// ADHEX_STATUS_TOKEN gives one that a scraper can keep.
void serve_status(const ClientOptions& options, int port);

}  // namespace adhex::app
