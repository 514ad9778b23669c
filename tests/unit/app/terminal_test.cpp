#include "app/terminal.hpp"

#include <gtest/gtest.h>

namespace adhex::app {
namespace {

TEST(Printable, LeavesOrdinaryTextAlone) {
  for (const std::string text : {"", "scar \"A\"", R"(C:\new\"x\)", "Müller's σ 心臓"}) {
    EXPECT_EQ(printable(text), text);
  }
}

TEST(Printable, WritesOutWhatATerminalWouldObey) {
  EXPECT_EQ(printable("a\r\nb\x1b[2J"), R"(a\r\nb\x1b[2J)");
  EXPECT_EQ(printable("\xc2\x9b"), R"(\x9b)");
  EXPECT_EQ(printable("\x9b"), R"(\x9b)");
  EXPECT_EQ(printable("\xe2\x80\xae"), R"(\u202e)");
}

TEST(Printable, PassesNoStrayByte) {
  for (int byte = 0x80; byte < 0x100; ++byte) {
    for (const char c : printable(std::string{'a', static_cast<char>(byte), '\x1b'})) {
      EXPECT_TRUE(c >= ' ' && c <= '~') << byte;
    }
  }
}

}  // namespace
}  // namespace adhex::app
