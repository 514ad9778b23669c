#include "os/frames.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "mutation.hpp"
#include "protocol/host.hpp"

namespace adhex::os {
namespace {

constexpr std::size_t roomy = std::size_t{1} << 30;

Message message(std::uint8_t stream, std::string text) {
  return {{Kind::Type::message, stream}, Bytes::adopt(std::move(text))};
}

std::string drain(FrameWriter& writer) {
  std::string stream;
  while (!writer.empty()) {
    const FrameWriter::Frame frame = writer.pop();
    stream.append(frame.header.data(), frame.header.size()).append(frame.body.view());
  }
  return stream;
}

/// Feeds `stream` to a reader in runs of random length.
std::vector<Message> read_all(std::string_view stream, std::mt19937_64& random,
                              std::size_t largest = roomy) {
  FrameReader reader([&](Kind, std::size_t size) {
    if (size > largest) fail("too large");
  });
  std::vector<Message> messages;
  while (!stream.empty()) {
    const std::size_t run =
        std::min<std::size_t>(reader.space().size(), 1 + random() % (1 << random() % 18));
    const std::size_t count = stream.copy(reader.space().data(), run);
    stream.remove_prefix(count);
    if (auto whole = reader.filled(count)) messages.push_back(*whole);
  }
  return messages;
}

TEST(FramesDeathTest, OfAMessageForWhichThereIsNoMemoryEndOnlyTheirConnection) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer ends the process when an allocation fails";
#endif
  FrameWriter writer(2 * roomy);
  ASSERT_TRUE(writer.push({{Kind::Type::message}, Bytes::allocate<char>(roomy).first}));
  const auto header = writer.pop().header;
  const auto read_header = [&] {
    const rlimit tight{roomy, roomy};
    ::setrlimit(RLIMIT_AS, &tight);
    std::mt19937_64 random(1);
    try {
      read_all({header.data(), header.size()}, random);
    } catch (const Failure&) {
      std::_Exit(0);
    }
  };
  EXPECT_EXIT(read_header(), ::testing::ExitedWithCode(0), "");
}

TEST(Frames, CarryEveryMessageWholeAndEachLaneInOrder) {
  using Lanes = std::map<std::pair<int, bool>, std::vector<Bytes>>;
  const std::array<std::size_t, 7> sizes = {
      0, 1, 900, fragment_size - 1, fragment_size, fragment_size + 1, 3 * fragment_size};
  std::mt19937_64 random(1);
  FrameWriter writer(roomy);
  Lanes sent;
  for (int i = 0; i < 200; ++i) {
    const Message next =
        message(random() % 3, random_text(random, sizes.at(random() % sizes.size())));
    sent[{next.kind.stream, next.bytes.size() > fragment_size}].push_back(next.bytes);
    ASSERT_TRUE(writer.push(next));
  }
  Lanes received;
  for (const Message& got : read_all(drain(writer), random)) {
    received[{got.kind.stream, got.bytes.size() > fragment_size}].push_back(got.bytes);
  }
  EXPECT_TRUE(received == sent);
}

TEST(Frames, ShortMessagesWaitForOneFragmentOfALongOne) {
  FrameWriter writer(roomy);
  writer.push(message(1, std::string(100 * fragment_size, 'x')));
  for (int i = 0; i < 50; ++i) writer.push(message(1, "short"));
  EXPECT_EQ(writer.pop().body.size(), fragment_size);
  for (int i = 0; i < 50; ++i) EXPECT_EQ(writer.pop().body.view(), "short");
}

TEST(Frames, GhostsStayInOrder) {
  constexpr auto ghosts = static_cast<std::uint8_t>(Channel::ghosts);
  std::mt19937_64 random(1);
  FrameWriter writer(roomy);
  writer.push(message(ghosts, std::string(3 * fragment_size, 'x')));
  writer.push(message(ghosts, "short"));
  EXPECT_EQ(read_all(drain(writer), random).at(1).bytes.view(), "short");
}

TEST(Frames, AFullLaneDropsOnlyItsOwnMessagesAndRecovers) {
  FrameWriter writer(10'000);
  int taken = 0;
  while (taken < 10'000 && writer.push(message(0, ""))) ++taken;
  EXPECT_LT(taken, 100);
  EXPECT_TRUE(writer.push(message(1, "")));
  drain(writer);
  EXPECT_TRUE(writer.push(message(0, "")));
}

TEST(Frames, ALongMessageCannotChangeItsSize) {
  std::mt19937_64 random(2);
  FrameWriter writer(roomy);
  writer.push(message(0, std::string(2 * fragment_size, 'x')));
  std::string stream = drain(writer);
  ++stream.at(sizeof(FrameHeader) + fragment_size + 2);
  EXPECT_THROW(read_all(stream, random), Failure);
}

TEST(Frames, MutatedStreamsAreReadOrRefusedWithinTheLimit) {
  constexpr std::size_t largest = 4 * fragment_size;
  std::mt19937_64 random(3);
  int refused = 0;
  constexpr int rounds = 3000;
  for (int round = 0; round < rounds; ++round) {
    FrameWriter writer(roomy);
    for (int i = 0; i < 12; ++i)
      writer.push(message(random() % 3, random_text(random, random() % 9)));
    const std::string head = drain(writer);
    writer.push(message(0, std::string(fragment_size + random() % 9, 'x')));
    try {
      for (const Message& got : read_all(mutated(random, head) + drain(writer), random, largest)) {
        ASSERT_LE(got.bytes.size(), largest);
      }
    } catch (const Failure&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
  EXPECT_LT(refused, rounds);
}

}  // namespace
}  // namespace adhex::os
