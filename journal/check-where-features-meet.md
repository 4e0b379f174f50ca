# A check from outside, where features meet
