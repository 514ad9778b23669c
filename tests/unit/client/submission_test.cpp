#include "client/submission.hpp"

#include <gtest/gtest.h>

#include <mutex>

#include "os/caller.hpp"
#include "protocol/piece.hpp"
#include "protocol/upgrade.hpp"

namespace adhex::client {
namespace {

constexpr std::string_view job_text = R"(
kind = "forward"
grid = { spacing = 0.25, blocks = [4, 1, 1] }
time = { dt = 0.025, steps = 10 }
tissue = { sigma_l = "sigma", sigma_t = 0.1 }
[[beat]]
stimulus = [{ center = [0, 0, 0], radius = 1, start = 0, duration = 2, amplitude = 0.5 }]
)";

constexpr std::size_t piece_bytes = 4 * 4 * 4 * sizeof(double);

class SubmissionTest : public testing::Test {
 protected:
  SubmissionTest() {
    for (std::size_t i = 0; i < sigma.size(); ++i) sigma[i] = 0.2 + 1e-4 * static_cast<double>(i);
  }

  formats::JobFile file() const {
    const auto array = formats::make_array({.data = sigma.data(), .shape = {16, 4, 4}});
    return setup::parse_job(job_text, formats::Syntax::toml, {.memory = {{"sigma", array}}});
  }

  static std::multiset<Hash> supplied(const Submission& submission, const std::set<Hash>& wanted) {
    std::mutex mutex;
    std::multiset<Hash> found;
    submission.supply(wanted, [&](const Hash& content, const Bytes& bytes) {
      const std::scoped_lock lock(mutex);
      EXPECT_EQ(content_hash(bytes), content);
      found.insert(content);
    });
    return found;
  }

  std::vector<double> sigma = std::vector<double>(16 * 4 * 4);
};

TEST_F(SubmissionTest, SuppliesEachWantedPieceOnceHoweverManyWereKept) {
  for (std::size_t kept = 0; kept <= 4; ++kept) {
    const Submission submission(file(), {}, kept * piece_bytes);
    const std::vector<Hash>& pieces = submission.job().inputs.at("sigma_l");
    EXPECT_EQ(supplied(submission, {pieces.begin() + 1, pieces.end()}),
              std::multiset<Hash>(pieces.begin() + 1, pieces.end()));
  }
}

TEST_F(SubmissionTest, TakesAnotherReleasesStepIfItStatesNoneAndThatIsNear) {
  formats::JobFile silent = file();
  silent.time = {.duration = 1};
  const Submission submission(silent, {});
  const double own = submission.job().problem.dt;
  jobs::Layout layout = layout_of(submission.job());
  layout.dt = 0.95 * own;
  EXPECT_EQ(submission.job_cut_as(layout).problem.dt, layout.dt);
  layout.dt = 0.5 * own;
  EXPECT_EQ(submission.job_cut_as(layout).problem.dt, own);
  EXPECT_EQ(submission.job_cut_as(layout, true).problem.dt, layout.dt);
  layout.dt = 0.024;
  EXPECT_EQ(Submission(file(), {}).job_cut_as(layout, true).problem.dt, 0.025);
}

TEST_F(SubmissionTest, CutsAFitWithAMaskAndTracesAgain) {
  const std::vector<double> voltage{0, 0.2, 0.9, 1, 0.9};
  const auto field = formats::make_array({.data = sigma.data(), .shape = {16, 4, 4}});
  const auto traces = formats::make_array({.data = voltage.data(), .shape = {1, 5}});
  const char* text = R"(
kind = "fit"
accept = "all"
grid = { spacing = 0.25, blocks = [2, 1, 1], mask = "field" }
time = { duration = 4, trace_interval = 1 }
tissue = { sigma_l = "field", sigma_t = 0.1 }
fit = { parameters = ["scale"], bounds = { scale = [0.5, 2] } }
[[beat]]
observed = "field"
receivers = [[3, 0.5, 0.5]]
observed_traces = "traces"
stimulus = [{ center = [0, 0, 0], radius = 0.5, duration = 2, amplitude = 0.5 }]
)";
  const formats::Arrays arrays{.memory = {{"field", field}, {"traces", traces}}};
  const Submission submission(setup::parse_job(text, formats::Syntax::toml, arrays), {}, 0);
  std::set<Hash> all;
  for (const auto& [name, pieces] : submission.job().inputs)
    all.insert(pieces.begin(), pieces.end());
  EXPECT_GE(submission.job().inputs.size(), 5);
  EXPECT_EQ(supplied(submission, all).size(), all.size());
}

TEST_F(SubmissionTest, NeverSuppliesAnArrayThatChangedAfterItWasChecked) {
  const Submission kept(file(), {});
  const Submission cut_again(file(), {}, 0);
  const Hash first = kept.job().inputs.at("sigma_l").front();
  sigma[0] = 0.21;
  EXPECT_EQ(supplied(kept, {first}).size(), 1);
  EXPECT_THROW(supplied(cut_again, {first}), Failure);
}

TEST_F(SubmissionTest, CanBeInterrupted) {
  EXPECT_THROW(Submission(file(), {.interrupted = [] { return true; }}), os::Interrupted);
}

}  // namespace
}  // namespace adhex::client
