#include "base/codec.hpp"
#include "protocol/piece_calls.hpp"
#include "store_cluster.hpp"

namespace adhex::store {
namespace {

class ClientCalls : public testing::Test {
 protected:
  sim::Answer send(const Bytes& request, const User& user = {"ann"}) {
    return cluster.world.call_and_wait("n1", Service::pieces, user, request);
  }
  template <class Request>
  typename Request::Reply call(const Request& request, const User& user = {"ann"}) {
    return decode<typename Request::Reply>(send(encode(PieceRequest(request)), user).reply.value());
  }

  StoreCluster cluster{"abcde"};
  const Bytes bytes = some_bytes(300'000);
  const Hash content = content_hash(bytes);
  const PieceId input = input_piece("ann", content);
};

TEST_F(ClientCalls, AnInputIsMissingUnlessTwoMachinesHaveSoundCopies) {
  const std::vector contents{content};
  EXPECT_EQ(call(FindInputs{contents}).missing, contents);
  EXPECT_EQ(call(PutInput{content, bytes}).status, PutInput::Reply::Status::stored);
  EXPECT_EQ(cluster.holders(input), cluster.first(input, {0, 1}));
  EXPECT_TRUE(call(FindInputs{contents}).missing.empty());
  cluster.jobs[{"ann", 7}] = {.inputs = {{"mask", {content}}}, .owner = "ann"};
  EXPECT_TRUE(call(GetPiece{input, 7}).bytes == bytes);
  cluster.damage(cluster.preferred(input, 0), input);
  EXPECT_EQ(call(FindInputs{contents}).missing, contents);
}

TEST_F(ClientCalls, ALargeInputIsNotReadAgainWithinAMinute) {
  const Bytes large = some_bytes(2 * chunk_size);
  const std::vector contents{content_hash(large)};
  ASSERT_EQ(call(PutInput{contents[0], large}).status, PutInput::Reply::Status::stored);
  for (const Member& member : cluster.view.members) cluster.disk(member.name).latency = 1h;
  EXPECT_TRUE(call(FindInputs{contents}).missing.empty());
  cluster.world.run_for(61s);
  EXPECT_FALSE(send(encode(PieceRequest(FindInputs{contents}))).reply) << "it read no disk";
}

TEST_F(ClientCalls, ABatchIsConfirmedOnlyIfEachOfItsInputsIsOnTwoMachines) {
  using Status = PutInput::Reply::Status;
  PutInputs batch;
  for (std::size_t size = 1; size <= most_inputs_to_put; ++size) {
    const Bytes small = some_bytes(size);
    batch.inputs.push_back({content_hash(small), small});
  }
  EXPECT_EQ(call(batch).status, Status::stored);
  for (const PutInput& one : batch.inputs)
    EXPECT_EQ(cluster.holders(input_piece("ann", one.content)).size(), 2U);
  batch.inputs[7].content = content;
  EXPECT_EQ(call(batch).status, Status::mismatch);
  batch.inputs.push_back({content, bytes});
  EXPECT_TRUE(send(encode(PieceRequest(batch))).failure);
  EXPECT_TRUE(send(encode(PieceRequest(PutInputs{}))).failure);
}

TEST_F(ClientCalls, AnInputUnderAnothersHashIsNotStored) {
  EXPECT_EQ(call(PutInput{content, some_bytes(9)}).status, PutInput::Reply::Status::mismatch);
  EXPECT_EQ(cluster.holders(input), Names());
}

TEST_F(ClientCalls, OnlyAJobsReadersAndTheOperatorGetItsItems) {
  const GetPiece request{item_piece("n0")};
  ASSERT_EQ(cluster.put(request.id, bytes), "");
  EXPECT_TRUE(call(request).bytes == bytes);
  EXPECT_EQ(call(request, {"bob"}).status, GetPiece::Reply::Status::forbidden);
  EXPECT_TRUE(call(request, {"root", true}).bytes == bytes);
  const GetPiece posing_as_input{{input.content, {0, 1, 1, "state"}, 0, "n0"}};
  EXPECT_EQ(call(posing_as_input, {"bob"}).status, GetPiece::Reply::Status::forbidden);
}

TEST_F(ClientCalls, APathInAnIdReachesNoFile) {
  cluster.disk("n1").files["secret"] = bytes;
  EXPECT_EQ(call(GetPiece{item_piece("/../../secret")}).status, GetPiece::Reply::Status::lost);
}

TEST_F(ClientCalls, MalformedAndOversizedRequestsAreBadInput) {
  const PieceRequest too_many = FindInputs{std::vector<Hash>(most_inputs_to_find + 1)};
  for (const Bytes& request : {some_bytes(40), encode(too_many)}) {
    EXPECT_EQ(send(request).failure.value().kind(), FailureKind::bad_input);
  }
}

TEST_F(ClientCalls, ARequestOfMillionsOfEntriesIsRefusedBeforeItIsDecoded) {
  const std::string error =
      send(encode(std::vector(8, std::vector<int>(1 << 18)))).failure.value().what();
  EXPECT_TRUE(error.ends_with("entries")) << error;
}

TEST_F(ClientCalls, AHashNeitherReadsNorRevealsAnothersInput) {
  ASSERT_EQ(call(PutInput{content, bytes}).status, PutInput::Reply::Status::stored);
  const User bob{"bob"};
  cluster.jobs[{"bob", 8}] = {.inputs = {{"mask", {input.content}}}, .owner = "bob"};
  for (const Hash& hash : {content, input.content}) {
    EXPECT_EQ(call(FindInputs{{hash}}, bob).missing, std::vector{hash});
    for (const JobId job : {0, 7, 8}) {
      EXPECT_EQ(call(GetPiece{{hash}, job}, bob).status, GetPiece::Reply::Status::forbidden);
    }
  }
  cluster.jobs[{"bob", 9}] = {.inputs = {{"mask", {content}}}, .owner = "ann"};
  EXPECT_TRUE(call(GetPiece{input, 9}, bob).bytes == bytes) << "Ann's job, in a shared queue";
}

TEST(Inputs, AreFoundBeyondSeveralFullDisks) {
  StoreCluster cluster("abcdefg");
  const Bytes bytes = some_bytes(1000);
  const PieceId input{.content = content_hash(bytes)};
  for (const NodeName& full : cluster.first(input, {0, 1, 2, 3})) cluster.disk(full).capacity = 0;
  NodeStore& store = *cluster.stores["n0"];
  ASSERT_FALSE(cluster.await<std::optional<PutError>>(
      [&](auto done) { store.put(input, bytes, Worth::precious, done); }));
  EXPECT_TRUE(cluster
                  .await<std::vector<Hash>>(
                      [&](auto done) { store.find_inputs("", {input.content}, done); })
                  .empty());
}

}  // namespace
}  // namespace adhex::store
