#pragma once

#include <cstddef>
#include <deque>
#include <utility>
#include <vector>

namespace caldera {

// Owns objects at stable addresses, and reuses the one that was released last.
template <typename T>
class ObjectPool {
 public:
  // Returns a released object as it was left, or else a new one that is made from `arguments`.
  template <typename... Arguments>
  T& acquire_object(Arguments&&... arguments) {
    if (released_.empty()) {
      return objects_.emplace_back(std::forward<Arguments>(arguments)...);
    }
    T& object = *released_.back();
    released_.pop_back();
    return object;
  }

  void release_object(T& object) { released_.push_back(&object); }

  size_t get_acquired_count() const { return objects_.size() - released_.size(); }

 private:
  std::deque<T> objects_;
  std::vector<T*> released_;
};

}  // namespace caldera
