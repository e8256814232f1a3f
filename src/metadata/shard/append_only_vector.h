#pragma once

#include <algorithm>
#include <memory>
#include <vector>

namespace caldera {

// A vector whose copies share their elements, so a copy and later appends to it cost O(1). While a
// checkpoint is being written, the next commit to each map copies that map, and must not copy its
// tail. An append to any copy invalidates the iterators of all.
template <typename T>
class AppendOnlyVector {
 public:
  AppendOnlyVector() = default;
  explicit AppendOnlyVector(std::vector<T> elements)
      : size_(elements.size()),
        storage_(size_ == 0 ? nullptr : std::make_shared<std::vector<T>>(std::move(elements))) {}

  const T* begin() const { return storage_ ? storage_->data() : nullptr; }
  const T* end() const { return begin() + size(); }
  size_t size() const { return storage_ ? size_ : 0; }
  bool empty() const { return size() == 0; }
  const T& operator[](size_t index) const { return begin()[index]; }

  void push_back(const T& element) {
    // If another copy has appended, the elements after `size_` are its own.
    if (!storage_ || storage_->size() != size_) {
      storage_ = std::make_shared<std::vector<T>>(begin(), end());
    }
    storage_->push_back(element);
    size_ = storage_->size();
  }

  bool operator==(const AppendOnlyVector& other) const { return std::ranges::equal(*this, other); }

 private:
  size_t size_ = 0;
  std::shared_ptr<std::vector<T>> storage_;
};

}  // namespace caldera
