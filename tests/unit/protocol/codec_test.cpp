#include "base/codec.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "base/exact_sum.hpp"
#include "protocol/assignment.hpp"

namespace adhex {
namespace {

struct Empty {
  ADHEX_FIELDS()
};

TEST(Codec, RoundTripsNestedData) {
  Assignment assignment{.id = 7, .silence = Duration(5)};
  assignment.job.problem.parameters.push_back({"sigma_l", -0.0, true});
  assignment.progress = Progress{.position = {.phase = Phase::reverse}, .state = Bytes::copy("ab")};
  const auto back = decode<Assignment>(encode(assignment));
  EXPECT_EQ(back.silence, Duration(5));
  EXPECT_EQ(back.progress->state.view(), "ab");
  EXPECT_EQ(back.progress->position.phase, Phase::reverse);
  EXPECT_TRUE(std::signbit(*back.job.problem.parameters[0].uniform));
}

TEST(Codec, ABeatOfTimesAloneIsWrittenAsInTheFirstRelease) {
  model::Beat beat{.observation = model::Observation::map, .offset = 2};
  EXPECT_EQ(encode(beat).view(), encode(std::tuple(beat.stimuli, beat.observation, false, 2.0,
                                                   false, 0.0, beat.receivers))
                                     .view());
  beat.trace_observation = model::Observation::traces;
  beat.trace_weight = 3;
  EXPECT_EQ(decode<model::Beat>(encode(beat)).trace_weight, 3);
}

TEST(Codec, RepeatedListsAreWrittenAsEverAndReadIntoOneMemory) {
  const std::vector<double> wavelet(10'000, 0.5);
  const std::vector<model::Receiver> receivers(100);
  EXPECT_EQ(encode(SharedList(wavelet)), encode(wavelet));
  EXPECT_EQ(encode(SharedList(receivers)), encode(receivers));
  model::Problem problem;
  for (int beat = 0; beat < 20; ++beat) {
    problem.beats.push_back({.stimuli = {{.wavelet = wavelet}, {}}, .receivers = receivers});
  }
  const auto read = decode<model::Problem>(encode(problem));
  EXPECT_EQ(read.beats.back().stimuli[0].wavelet, wavelet);
  EXPECT_EQ(read.beats.back().stimuli[0].wavelet.data(), read.beats[0].stimuli[0].wavelet.data());
  EXPECT_EQ(read.beats.back().receivers.data(), read.beats[0].receivers.data());
  EXPECT_EQ(encode(read), encode(problem));
}

TEST(Codec, RoundTripsVariants) {
  using Message = std::variant<Empty, ExactSum>;
  EXPECT_EQ(decode<Message>(encode(Message(Empty{}))).index(), 0U);
  EXPECT_EQ(std::get<ExactSum>(decode<Message>(encode(Message(ExactSum(-1.5))))).value(), -1.5);
}

TEST(Codec, RefusesEveryCutOffMessage) {
  const Bytes whole = encode(Outcome{.verdict = "done"});
  for (std::size_t size = 0; size < whole.size(); ++size) {
    EXPECT_THROW(decode<Outcome>(whole.slice(0, size)), Failure);
  }
}

}  // namespace
}  // namespace adhex
