#include "halo/stream.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/hash.hpp"
#include "halo/exchange.hpp"
#include "support/coded_messages.hpp"

namespace adhex::halo {
namespace {

std::vector<Part> parts_of(std::size_t count) {
  std::vector<Part> parts;
  for (std::uint32_t at = 0; at < count; at += Route::part_values)
    parts.push_back({at, static_cast<std::uint32_t>(std::min(count - at, Route::part_values))});
  return parts;
}

/// One end of a stream whose messages are in as few parts as can be.
struct Coder {
  Bytes encode(const Bytes& values) {
    Message message{.values = values};
    testing::encode(stream, message, parts_of(values.size() / sizeof(double)), rounded);
    return message.values;
  }
  Bytes decode(const Bytes& coded, std::size_t count) {
    Message message{.values = coded};
    stream.decode(message, parts_of(count));
    return message.values;
  }
  bool rounded = false;
  Stream stream;
};

TEST(Predictor, APartKeepsItsPastWhileOthersComeAndGo) {
  Stream sender;
  Stream receiver;
  for (std::size_t round = 0; round < 40; ++round) {
    std::vector<Part> parts;
    Values values;
    for (std::uint32_t part = round / 2; part < round / 2 + 12; ++part) {
      parts.push_back({part, 61 + part});
      for (std::size_t i = 0; i < 61 + part; ++i)
        values.push_back(std::exp(0.01 * static_cast<double>(round * (i + part))));
    }
    const Bytes plain = Bytes::adopt(values);
    Message message{.values = plain};
    testing::encode(sender, message, parts);
    EXPECT_TRUE(round < 5 || message.values.size() < plain.size() / 3) << round;
    receiver.decode(message, parts);
    ASSERT_EQ(message.values, plain);
  }
}

TEST(Predictor, KeepsEveryBitOfAnyValues) {
  std::mt19937_64 random(1);
  for (const std::size_t count : {0, 1, 7, 8, 9, 300}) {
    Coder sender;
    Coder receiver;
    std::vector<std::uint64_t> bits(count);
    for (int round = 0; round < 200; ++round) {
      // Misses of every width, among them NaNs, infinities and subnormal numbers.
      for (auto& value : bits) value += random() >> round % 64;
      if (round % 50 == 7) std::ranges::fill(bits, round % 100 == 7 ? 0 : 0x7ffULL << 52);
      const Bytes values = Bytes::adopt(bits);
      ASSERT_EQ(receiver.decode(sender.encode(values), count), values) << count << " " << round;
    }
  }
}

TEST(Predictor, AGrowingFootTakesFewBits) {
  Coder sender;
  Bytes coded;
  for (int round = 0; round < 10; ++round) {
    Values values(800);
    for (int i = 0; i < 800; ++i) values[i] = std::exp(-(900.0 + i) / (20 + 0.1 * round));
    coded = sender.encode(Bytes::adopt(values));
  }
  // The exponent's fifth difference is about 2e-8, which is 27 bits of a double.
  EXPECT_LT(coded.size(), 800 * 4);
}

TEST(Predictor, RefusesEveryCutOffMessage) {
  for (const double first : {1.5, 2.5}) {
    Values values(20, 1.5);
    values[0] = first;
    const Bytes coded = Coder().encode(Bytes::adopt(values));
    for (std::size_t size = 0; size < coded.size(); ++size) {
      EXPECT_THROW(Coder().decode(Bytes::copy(coded.view().substr(0, size)), 20), Unsound);
    }
  }
}

TEST(Predictor, APartAtRestTakesNoMemoryAndGoesOnFromThere) {
  Coder sender;
  Coder receiver;
  Values values(192, 1);
  for (int round = 0; round < 9; ++round) {
    values[5] = round % 3 == 2 ? 0.5 : 1;
    const Bytes coded = sender.encode(Bytes::adopt(values));
    EXPECT_LT(coded.size(), 256U);
    EXPECT_EQ(sender.stream.bytes() < 256, round % 3 != 2);
    ASSERT_EQ(receiver.decode(coded, values.size()), Bytes::adopt(values));
  }
}

/// A front that passes 256 cells, rounded to 2^-58.
Bytes rounded_front(int round) {
  Values values(256);
  for (int i = 0; i < 256; ++i) {
    const double v = 0.94 / (1 + std::exp(40 + 0.01 * i - 0.15 * round));
    values[i] = (v + 0x1.8p-6) - 0x1.8p-6;
  }
  return Bytes::adopt(values);
}

TEST(Predictor, RoundedValuesTakeFarFewerBytesInStepsOfTheirLattice) {
  Coder sender{true};
  Coder receiver;
  Coder plain;
  std::size_t in_steps = 0;
  std::size_t in_bits = 0;
  for (int round = 0; round < 500; ++round) {
    const Bytes values = rounded_front(round);
    const Bytes coded = sender.encode(values);
    ASSERT_EQ(receiver.decode(coded, 256), values) << round;
    in_steps += coded.size();
    in_bits += plain.encode(values).size();
  }
  EXPECT_LT(in_steps, in_bits * 6 / 10);
}

TEST(Predictor, PlainLoopsWriteAndReadWhatThoseOfAvx2Do) {
  const bool had_avx2 = uses_avx2_fours;
  std::array senders{Coder{true}, Coder{true}};
  Coder receiver;
  for (int round = 0; round < 500; ++round) {
    const Bytes values = rounded_front(round);
    const Bytes coded = senders[0].encode(values);
    uses_avx2_fours = false;
    EXPECT_EQ(senders[1].encode(values), coded) << round;
    EXPECT_EQ(receiver.decode(coded, 256), values) << round;
    uses_avx2_fours = had_avx2;
  }
}

TEST(Predictor, ASteadyDecayTakesFewBitsAndOneRoundOfPast) {
  Coder sender{true};
  Values gate(192);
  for (std::size_t i = 0; i < gate.size(); ++i) gate[i] = 0.85 + 0.1 * seeded_uniform(1, i);
  for (int round = 0; round < 30; ++round) {
    for (double& value : gate) value -= value / 1500;
    const Bytes coded = sender.encode(Bytes::adopt(gate));
    EXPECT_TRUE(round == 0 || coded.size() < gate.size() * 5 / 8) << round;
    EXPECT_LT(sender.stream.bytes(), 2 * gate.size() * sizeof(double));
  }
}

TEST(Predictor, KeepsEveryBitOfValuesThatComeOntoALatticeAndLeaveIt) {
  std::mt19937_64 random(2);
  const Values strays{-0.0, 5e-324, 1e300, 0x1p-440, 1 / 3.0, HUGE_VAL, -HUGE_VAL, std::nan("")};
  for (const std::size_t count : {0, 1, 7, 8, 9, 27, 300}) {
    Coder sender{true};
    Coder receiver;
    for (int round = 0; round < 3000; ++round) {
      const int exponent = round % 7 == 0 ? static_cast<int>(random() % 1000) - 500 : -58;
      const auto drop = static_cast<int>(random() % 64);
      Values values(count);
      for (double& value : values)
        value =
            std::ldexp(static_cast<double>(static_cast<std::int64_t>(random()) >> drop), exponent);
      const double stray = strays[random() % strays.size()];
      if (round % 11 == 0 && count > 0) values[random() % count] = stray;
      if (round % 13 == 0) std::ranges::fill(values, stray);
      const Bytes bytes = Bytes::adopt(values);
      ASSERT_EQ(receiver.decode(sender.encode(bytes), count), bytes) << count << " " << round;
    }
  }
}

TEST(Predictor, RefusesARoundedMessageThatIsCutOffOrWhosePastItLacks) {
  Coder sender{true};
  Bytes coded = sender.encode(rounded_front(200));
  for (std::size_t size = 0; size < coded.size(); ++size) {
    EXPECT_THROW(Coder().decode(Bytes::copy(coded.view().substr(0, size)), 256), Unsound);
  }
  coded = sender.encode(rounded_front(201));
  EXPECT_THROW(Coder().decode(coded, 256), Unsound);
}

}  // namespace
}  // namespace adhex::halo
